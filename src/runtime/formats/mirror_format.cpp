#include "runtime/formats/mirror_format.hpp"

#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "protocol/wire.hpp"
#include "runtime/formats/key_in_shard.hpp"

namespace farheap::runtime {
namespace {

using MirroredKeyLength = std::uint16_t;
constexpr std::size_t kMirrorHeaderBytes =
    sizeof(protocol::ContainerId) + sizeof(MirroredKeyLength);

}  // namespace

std::vector<std::string> MirrorFormat::keys_of(const Record& record) const {
  const XXH128_hash_t digest =
      XXH3_128bits_withSeed(record.key.data(), record.key.size(), record.container);
  std::string stem(2 * sizeof(std::uint64_t), '\0');
  protocol::store(protocol::store(stem.data(), std::uint64_t{digest.low64}),
                  std::uint64_t{digest.high64});
  std::vector<std::string> keys;
  for (const protocol::ShardIndex shard : shards_) {
    keys.push_back(
        key_in_shard(protocol::container_seed(heap_, kContainer), stem, shard, shard_count_));
  }
  return keys;
}

std::optional<std::string> MirrorFormat::encode(const Record& record) {
  if (!record.value) return std::nullopt;
  std::string mirror(kMirrorHeaderBytes, '\0');
  protocol::store(protocol::store(mirror.data(), record.container),
                  static_cast<MirroredKeyLength>(record.key.size()));
  return std::move(mirror.append(record.key).append(*record.value));
}

std::optional<MirrorFormat::Record> MirrorFormat::decode(std::string_view mirror) {
  if (mirror == kBlank) return std::nullopt;
  if (mirror.size() >= kMirrorHeaderBytes) {
    const auto key_bytes =
        protocol::load<MirroredKeyLength>(mirror.data() + sizeof(protocol::ContainerId));
    if (const auto rest = mirror.substr(kMirrorHeaderBytes); key_bytes <= rest.size()) {
      return Record{protocol::load<protocol::ContainerId>(mirror.data()), rest.substr(0, key_bytes),
                    rest.substr(key_bytes)};
    }
  }
  throw InvalidArgument("a mirror of one of the heap's records is malformed");
}

protocol::ShardIndex MirrorFormat::own_shard(const Record& record) const {
  return protocol::shard_of(
      protocol::key_hash(protocol::container_seed(heap_, record.container), record.key),
      shard_count_);
}

void MirrorFormat::write_own(client::WriteBatch& batch, const Record& record,
                             std::uint64_t charged_bytes) const {
  const std::string_view value = record.value.value_or("");
  const std::uint32_t checksum =
      record.value ? protocol::object_checksum(heap_, record.container, record.key, value) : 0;
  batch.add(own_shard(record), {record.container, checksum, !record.value, record.key, value},
            charged_bytes);
}

void MirrorFormat::write_mirrors(client::WriteBatch& batch, const Record& record,
                                 bool blank) const {
  const std::optional<std::string> mirror = blank ? std::string(kBlank) : encode(record);
  auto shard = shards_.begin();
  for (const std::string& key : keys_of(record)) {
    mirror ? batch.put(*shard, kContainer, key, *mirror, 0) : batch.erase(*shard, kContainer, key);
    ++shard;
  }
}

}  // namespace farheap::runtime

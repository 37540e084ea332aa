#include "server/disk/format.hpp"

#include <fmt/format.h>

#include <bit>
#include <charconv>

#include "base/crc32c.hpp"
#include "farheap/errors.hpp"
#include "server/disk/disk.hpp"

namespace farheap::server::disk_format {
namespace {

constexpr std::string_view kIdentityMagic = "farheap disk";
constexpr std::size_t kChecksumAt = kDiskBlockBytes - sizeof(std::uint32_t);

/// The hexadecimal number after the dash at or beyond `at`, which moves past that dash.
std::uint64_t next_number(const std::string& file, std::size_t& at) {
  std::uint64_t number = 0;
  at = file.find('-', at) + 1;
  std::from_chars(file.data() + at, file.data() + file.size(), number, 16);
  return number;
}

}  // namespace

std::string encode_identity(const Identity& identity) {
  std::string block =
      std::string(kIdentityMagic) + protocol::encode(kVersion) + protocol::encode(identity);
  block.resize(kChecksumAt);
  block += protocol::encode(crc32c(block));
  return block + block;
}

Identity decode_identity(std::string_view file) {
  for (; file.size() >= kDiskBlockBytes; file.remove_prefix(kDiskBlockBytes)) {
    protocol::WireReader reader(file.substr(kIdentityMagic.size()));
    std::uint32_t version = 0;
    Identity identity;
    if (!file.starts_with(kIdentityMagic) || !reader.get(version) || !reader.get(identity) ||
        crc32c(file.substr(0, kChecksumAt)) != protocol::load<std::uint32_t>(&file[kChecksumAt])) {
      continue;
    }
    if (version <= kVersion) return identity;
    throw InvalidArgument(
        fmt::format("data_dir has disk format {}, and this release reads up to {}: upgrade it",
                    version, kVersion));
  }
  throw InvalidArgument(
      "data_dir has a damaged identity file: empty the folder, initialise it again, and forget the "
      "server that it was");
}

ExtentChange::ExtentChange(const protocol::Extent& from, const protocol::Extent& to) {
  const auto old_words = std::bit_cast<ExtentWords>(from);
  const auto words = std::bit_cast<ExtentWords>(to);
  Mask changed = 0;
  char* at = bytes_.data() + sizeof changed;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (words[index] == old_words[index]) continue;
    changed |= Mask{1} << index;
    at = protocol::store(at, words[index]);
  }
  protocol::store(bytes_.data(), changed);
  size_ = at - bytes_.data();
}

bool ExtentChange::apply(protocol::WireReader& reader, protocol::Extent& extent) {
  auto words = std::bit_cast<ExtentWords>(extent);
  Mask changed = 0;
  if (!reader.get(changed) || changed >> words.size() != 0) return false;
  for (; changed != 0; changed &= changed - 1) {
    if (!reader.get(words[std::countr_zero(changed)])) return false;
  }
  extent = std::bit_cast<protocol::Extent>(words);
  return true;
}

void CheckpointStart::put_to(protocol::WireWriter& out) const {
  out.put(adopted);
  out.put(marks);
  out.put(extent);
}

bool CheckpointStart::get_from(protocol::WireReader& in) {
  if (!in.get(adopted) || !in.get(marks)) return false;
  ExtentWords words{};
  for (std::uint64_t& word : words) {
    if (!in.rest().empty() && !in.get(word)) return false;
  }
  extent = std::bit_cast<protocol::Extent>(words);
  return true;
}

std::string segment_file(Position first) { return fmt::format("log-{:016x}", first); }

std::optional<Position> parse_segment_file(const std::string& file) {
  std::size_t at = 0;
  const Position first = next_number(file, at);
  return first != 0 && file == segment_file(first) ? std::optional(first) : std::nullopt;
}

std::string mark_file(Position through) { return fmt::format("synced-{:016x}", through); }

std::optional<Position> parse_mark_file(const std::string& file) {
  std::size_t at = 0;
  const Position through = next_number(file, at);
  return file == mark_file(through) ? std::optional(through) : std::nullopt;
}

std::string CheckpointName::file() const {
  return fmt::format("shard-{:016x}-{:04x}-{:016x}", copy.heap, copy.shard, last);
}

std::optional<CheckpointName> CheckpointName::parse(const std::string& file) {
  std::size_t at = 0;
  CheckpointName name;
  name.copy.heap = next_number(file, at);
  name.copy.shard = static_cast<protocol::ShardIndex>(next_number(file, at));
  name.last = next_number(file, at);
  return file == name.file() ? std::optional(name) : std::nullopt;
}

}  // namespace farheap::server::disk_format

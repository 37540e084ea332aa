#include "server/disk/object_coder.hpp"

#include <algorithm>

namespace farheap::server {
namespace {

constexpr unsigned kIsErased = 1;
constexpr unsigned kHasContainer = 2;
constexpr unsigned kHasOwnerEpoch = 4;
constexpr unsigned kHasNumber = 8;

constexpr int kGroupBits = 7;
constexpr unsigned kMoreGroups = 1U << kGroupBits;

char* store_leb128(char* at, std::uint64_t number) {
  for (; number >= kMoreGroups; number >>= kGroupBits)
    *at++ = static_cast<char>(number | kMoreGroups);
  *at = static_cast<char>(number);
  return at + 1;
}

bool get_leb128(protocol::WireReader& reader, std::uint64_t& number) {
  number = 0;
  std::uint8_t byte = 0;
  for (int shift = 0; shift < 64 && reader.get(byte); shift += kGroupBits) {
    number |= std::uint64_t{byte % kMoreGroups} << shift;
    if (byte < kMoreGroups) return true;
  }
  return false;
}

}  // namespace

char* ObjectCoder::put_head(char* at, protocol::ContainerId container, const Write& write,
                            std::size_t value_bytes) {
  const unsigned flags = (write.erased ? kIsErased : 0) |
                         (container != container_ ? kHasContainer : 0) |
                         (write.version.owner_epoch != version_.owner_epoch ? kHasOwnerEpoch : 0) |
                         (write.version.number != version_.number + 1 ? kHasNumber : 0);
  container_ = container;
  version_ = write.version;
  at = protocol::store(at, static_cast<std::uint8_t>(flags));
  if ((flags & kHasContainer) != 0) at = protocol::store(at, container);
  if ((flags & kHasOwnerEpoch) != 0) at = store_leb128(at, version_.owner_epoch);
  if ((flags & kHasNumber) != 0) at = store_leb128(at, version_.number);
  at = store_leb128(store_leb128(protocol::store(at, write.checksum), write.key.size()),
                    value_bytes);
  return protocol::store_bytes(at, write.key);
}

bool ObjectCoder::take(std::string_view& objects, protocol::ContainerId& container, Write& write) {
  protocol::WireReader reader(objects);
  std::uint8_t flags = 0;
  std::uint64_t key_bytes = 0;
  std::uint64_t value_bytes = 0;
  ++version_.number;
  if (!reader.get(flags) || ((flags & kHasContainer) != 0 && !reader.get(container_)) ||
      ((flags & kHasOwnerEpoch) != 0 && !get_leb128(reader, version_.owner_epoch)) ||
      ((flags & kHasNumber) != 0 && !get_leb128(reader, version_.number)) ||
      !reader.get(write.checksum) || !get_leb128(reader, key_bytes) ||
      !get_leb128(reader, value_bytes) || !reader.get_bytes(key_bytes, write.key) ||
      !reader.get_bytes(value_bytes, write.value)) {
    return false;
  }
  const std::size_t taken_bytes =
      std::min(objects.size() - reader.rest().size(), kDecodeAheadBytes);
  objects = reader.rest();
  if (objects.size() >= kDecodeAheadBytes) {
    prefetch_bytes(objects.data() + kDecodeAheadBytes - taken_bytes, taken_bytes);
  }
  container = container_;
  write.version = version_;
  write.erased = (flags & kIsErased) != 0;
  return true;
}

}  // namespace farheap::server

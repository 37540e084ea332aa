#include "containers/cache/cache_entry.hpp"

#include "containers/common/bytes_of.hpp"
#include "transport/credentials.hpp"

namespace farheap::containers {

// HMAC-SHA-256 under a key of zeros. A cache never lists its keys, so it need not keep them.
void EntryKey::digest(std::string_view key) {
  const std::uint64_t length = key.size();
  const transport::Credentials::Key sum = transport::Credentials().derive(key);
  bytes_.assign(kLongPrefix.begin(), kLongPrefix.end());
  for (const std::string_view part : {bytes_of(length), bytes_of(sum)}) {
    bytes_.insert(bytes_.end(), part.begin(), part.end());
  }
}

}  // namespace farheap::containers

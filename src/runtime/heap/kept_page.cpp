#include "runtime/heap/kept_page.hpp"

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/units.hpp"
#include "protocol/object.hpp"
#include "runtime/heap/page_sizes.hpp"

namespace farheap::runtime {
namespace {

// Each scan may keep this much outside the share.
constexpr std::size_t kShortPageBytes = 16 * kKiB;

std::size_t text_bytes_of(const client::ScannedObject& object) {
  return object.key.size() + object.value.size();
}

// The page as it would be if the server had ended it at this hash.
client::ScanPage part_below(const client::ScanPage& page, std::uint64_t seed,
                            std::uint64_t end_hash) {
  const auto storage = std::make_shared<std::string>();
  client::ScanPage part{.storage = storage, .next_hash = end_hash};
  std::size_t bytes = 0;
  for (const client::ScannedObject& object : page.objects) {
    if (protocol::key_hash(seed, object.key) >= end_hash) continue;
    part.objects.push_back(object);
    bytes += text_bytes_of(object);
  }
  storage->reserve(bytes);
  for (auto& [key, value] : part.objects) {
    const std::size_t start = storage->size();
    const std::string_view all = storage->append(key).append(value);
    key = all.substr(start, key.size());
    value = all.substr(start + key.size());
  }
  return part;
}

void cut_short(client::ScanPage& page, std::uint64_t seed) {
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < page.objects.size() && bytes < kShortPageBytes; ++count) {
    bytes += sizeof(client::ScannedObject) + text_bytes_of(page.objects[count]);
  }
  if (count == page.objects.size()) return;
  client::ScanPage part = part_below(page, seed, protocol::key_hash(seed, page.objects[count].key));
  if (!part.objects.empty()) page = std::move(part);
}

}  // namespace

KeptPage PageKeeper::keep(client::ScanPage page) const {
  const bool warns = PageSizes::warns_of_large(page);
  if (page.objects.empty()) return {std::move(page), 0, /*is_dropped=*/false, {}, warns};
  const std::size_t bytes = page.storage->size();
  const bool is_small = bytes <= most_small_bytes;
  BufferShare::Loan room(*share);
  const bool has_room =
      purpose != Purpose::kProbe && is_small &&
      room.try_grow_to(bytes + (page.objects.size() * sizeof(client::ScannedObject)));
  if (!has_room && purpose != Purpose::kDue) return {{}, bytes, /*is_dropped=*/true, {}};
  if (!has_room && is_small) cut_short(page, container_seed);
  return {std::move(page), bytes, /*is_dropped=*/false, std::move(room), warns};
}

}  // namespace farheap::runtime

#include "containers/spilled_tickets.hpp"

#include <algorithm>
#include <string_view>

#include "containers/bytes_of.hpp"
#include "farheap/codec.hpp"
#include "farheap/detail/claims.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::containers {

// The low bits of the serial number go too, and the others keep a popular object's page small.
std::uint64_t SpilledTickets::page_number(std::uint64_t ticket) {
  return ticket & ~((kObjectsPerPage - 1) * (detail::kFirstSerialBit + 1));
}

std::vector<SpilledTickets::Count> SpilledTickets::Page::counts() const {
  return pin_.exists() ? Stored<std::vector<Count>>::load(pin_.view()) : std::vector<Count>{};
}

void SpilledTickets::Page::store(std::span<const Count> counts) {
  if (counts.empty()) return pin_.erase();
  pin_.assign({reinterpret_cast<const char*>(counts.data()), counts.size_bytes()});
}

void SpilledTickets::Page::add(std::span<const Count> counts) {
  std::vector<Count> all = this->counts();
  std::erase_if(all, [](const Count& count) { return count.claims == 0; });
  for (const Count& added : counts) {
    const auto place = std::ranges::lower_bound(all, added.ticket, {}, &Count::ticket);
    if (place != all.end() && place->ticket == added.ticket) {
      place->claims += added.claims;
    } else {
      all.insert(place, added);
    }
  }
  store(all);
}

bool SpilledTickets::Page::has(std::uint64_t ticket) const {
  return std::ranges::any_of(
      counts(), [&](const Count& count) { return count.ticket == ticket && count.claims != 0; });
}

// The page keeps its size, so this needs no room in the pool.
bool SpilledTickets::Page::try_take(std::uint64_t ticket) {
  std::vector<Count> all = counts();
  const auto found = std::ranges::lower_bound(all, ticket, {}, &Count::ticket);
  if (found == all.end() || found->ticket != ticket || found->claims == 0) return false;
  --found->claims;
  if (std::ranges::none_of(all, &Count::claims)) all.clear();
  store(all);
  return true;
}

ObjectSpace SpilledTickets::pages() {
  const auto lock = runtime::AbandonedCalls::lock(mutex_);
  if (!pages_) pages_ = objects_.make_temporary();
  return unwrap(*pages_).unowned_handle();
}

void SpilledTickets::prefetch(std::span<const std::uint64_t> page_numbers) {
  std::vector<std::string_view> keys;
  for (const std::uint64_t& number : page_numbers) keys.push_back(bytes_of(number));
  pages().prefetch(keys, Access::kOnce);
}

SpilledTickets::Page SpilledTickets::page(std::uint64_t page_number) {
  return Page(pages().write(bytes_of(page_number)));
}

void SpilledTickets::close() {
  const std::lock_guard lock(mutex_);
  pages_.reset();
}

}  // namespace farheap::containers

#include "runtime/heap/scan.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/freshness.hpp"
#include "runtime/interface/traces.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kPagesAhead = 4;
constexpr std::size_t kRereadsAhead = 64;
constexpr std::size_t kRereadBytesAhead = std::size_t{2} << 20;
constexpr std::size_t kLookupsAhead = 8;
// Fetching an object by its key costs about as much as carrying this many in a page.
constexpr int kValuesPerFetch = 8;
constexpr int kMostResidency = 64;
// After this many of the caller's fetches in close succession, it is fetched for, for a while.
constexpr int kFetchesThatShowAHabit = 3;
constexpr int kObjectsPerHabit = 512;

}  // namespace

Scan::Scan(CoreSpace& space, bool keys_only, std::shared_ptr<void> keep_alive)
    : space_(space),
      keys_only_(keys_only),
      keep_alive_(std::move(keep_alive)),
      resident_keys_(space),
      sizes_(space.heap().budget().limit_bytes()) {
  space_.check_open();
  if (space_.is_wholly_resident()) return;
  space_.save_all();
  uses_pool_ = true;
}

bool Scan::next_resident() {
  while (const std::string* key = resident_keys_.current()) {
    key_ = *key;
    std::optional<ReadPin> pin;
    if (!keys_only_) pin = space_.read(key_, Access::kOnce);
    resident_keys_.advance();
    if (pin && !*pin) continue;
    if (pin) value_ = newer_value_.assign(pin->bytes());
    return true;
  }
  return false;
}

bool Scan::next() {
  space_.check_open();
  if (std::exchange(repeats_, false)) return true;
  if (!uses_pool_) {
    if (next_resident()) return true;
    space_.check_open();  // The rest may have gone only because the container is ending.
    if (resident_keys_.has_given_all()) return false;
    space_.save_all();
    uses_pool_ = true;
  }
  if (misses_before_caller_) note_callers_use();
  while (position_ < page_.objects.size() || turn_page()) {
    if (position_ == page_.objects.size()) continue;
    const bool exists = take(page_.objects[position_]);
    ++position_;
    if (exists) return true;
  }
  if (loss_) std::rethrow_exception(loss_);
  space_.check_open();
  return false;
}

void Scan::ask(client::ScanRequest request) {
  request.keys_only = keys_only_ || residency_ >= kValuesPerFetch / 2;
  Asked& asked = asked_.emplace_back(Asked{.request = request});
  if (space_.heap().budget().for_pages().is_half_used()) return;
  const bool is_probe = !request.keys_only && !sizes_.may_read_ahead();
  asked.page = send(asked, is_probe ? PageKeeper::Purpose::kProbe : PageKeeper::Purpose::kAhead);
}

Pending<KeptPage> Scan::send(Asked& asked, PageKeeper::Purpose purpose) {
  client::ScanRequest request = asked.request;
  request.keys_only |= purpose == PageKeeper::Purpose::kProbe;
  if (!request.keys_only) {
    if (!departures_) departures_ = space_.departures();
    asked.age = {space_.saved_version(), Clock::now()};
  }
  CoreHeap& heap = space_.heap();
  const PageKeeper keeper{&heap.budget().for_pages(), purpose, sizes_.most_small_bytes(),
                          protocol::container_seed(heap.id(), space_.id())};
  Pending<KeptPage> kept;
  heap.session().scan(
      request, [keeper, done = kept.callback()](std::exception_ptr error, client::ScanPage page) {
        done(std::move(error), keeper.keep(std::move(page)));
      });
  return kept;
}

KeptPage Scan::receive(Asked& asked) {
  const auto await = [&](const Pending<KeptPage>& pending) {
    const TracedWait traced(space_, 1);
    KeptPage page = pending.take();
    const bool is_large = page.whole_bytes > sizes_.most_small_bytes();
    if (!asked.request.keys_only && (is_large || !page.is_dropped)) sizes_.note(page.whole_bytes);
    if (page.warns_of_large) sizes_.note_warning();
    return page;
  };
  if (asked.page) {
    if (KeptPage page = await(*asked.page); !page.is_dropped) return page;
  }
  key_ = value_ = {};
  page_ = {};
  position_ = prefetched_ = 0;
  std::shared_ptr<void> room;
  if (sizes_.has_large() && !asked.request.keys_only) {
    room =
        space_.heap().engine().reserve_for_page(sizes_.arriving_bytes(), space_.heap().timeout());
  }
  return await(send(asked, PageKeeper::Purpose::kDue));
}

bool Scan::turn_page() {
  while (asked_.size() < kPagesAhead && next_shard_ < space_.heap().shard_count()) {
    const protocol::ShardIndex shard = next_shard_++;
    if (!space_.may_skip_in_scan(shard)) ask({.container = space_.id(), .shard = shard});
  }
  if (asked_.empty()) return false;
  Asked asked = std::move(asked_.front());
  asked_.pop_front();
  try {
    page_ = receive(asked);
  } catch (const DataLost&) {
    loss_ = std::current_exception();
    page_ = {};
  } catch (...) {
    ask(asked.request);  // So that the caller can go on once the pool is back.
    throw;
  }
  CatalogHooks& hooks = space_.heap().hooks();
  for (const auto& [key, value] : page_.objects) hooks.see(space_.id(), key, value);
  position_ = prefetched_ = 0;
  page_age_ = asked.age;
  if (page_.next_hash) {
    asked.request.from_hash = *page_.next_hash;
    ask(asked.request);
  }
  return true;
}

bool Scan::take(const client::ScannedObject& object) {
  if (resident_keys_.has_given(object.key)) return false;
  key_ = object.key;
  value_ = object.value;
  if (keys_only_) return true;
  if (position_ + kLookupsAhead < page_.objects.size()) {
    const std::uint64_t ahead = space_.hash(page_.objects[position_ + kLookupsAhead].key);
    space_.heap().engine().store().index.prefetch_change(ahead);
  }
  std::optional<ReadPin> pin = space_.read_if_resident(key_);
  if (position_ >= prefetched_) note_seen(pin.has_value());
  if (habit_objects_left_ > 0) {
    --habit_objects_left_;
    prefetch_rest();
  }
  if (!pin) {
    if (is_current(key_)) {
      if (habit_objects_left_ == 0) misses_before_caller_ = misses();
      return true;
    }
    prefetch_rest();
    pin = space_.read(key_, Access::kOnce);
  }
  if (!*pin) return false;
  value_ = newer_value_.assign(pin->bytes());
  return true;
}

bool Scan::still_exists() const {
  if (const std::optional<ReadPin> pin = space_.read_if_resident(key_)) return bool{*pin};
  return is_current(key_) || space_.read(key_, Access::kOnce);
}

bool Scan::confirm(std::string_view value) {
  std::optional<ReadPin> pin = space_.read_if_resident(key_);
  if (!pin && !(uses_pool_ && is_current(key_))) pin = space_.read(key_, Access::kOnce);
  if (pin && !*pin) return false;
  repeats_ = value != (pin ? pin->bytes() : value_);
  if (repeats_ && pin) value_ = newer_value_.assign(pin->bytes());
  return !repeats_;
}

bool Scan::is_current(std::string_view remote_key) const {
  if (!page_age_) return false;
  Provenance page{page_age_->moment, Provenance::Slot::kUnused};
  if (page_age_->version != space_.version()) {
    page.slot = Provenance::Slot::kEmpty;
    page.departures = departures_.get();
    page.hash = space_.hash(remote_key);
  }
  return is_fresh(page, space_.drop_gate());
}

std::uint64_t Scan::misses() const { return space_.counters(Scheduler::pins()).misses; }

void Scan::note_callers_use() {
  const bool fetched = std::exchange(misses_before_caller_, std::nullopt) != misses() &&
                       space_.heap().engine().store().index.peek(space_.hash(key_)) != 0;
  habit_ = std::max(habit_ + (fetched ? kValuesPerFetch : -1), 0);
  if (habit_ < kFetchesThatShowAHabit * kValuesPerFetch) return;
  habit_ = (kFetchesThatShowAHabit - 1) * kValuesPerFetch;
  habit_objects_left_ = kObjectsPerHabit;
}

void Scan::note_seen(bool resident) {
  residency_ =
      std::clamp(residency_ + (resident ? 1 : -kValuesPerFetch), -kMostResidency, kMostResidency);
}

void Scan::prefetch_rest() {
  const std::size_t last_bytes = std::max(value_.size(), newer_value_.size());
  const std::size_t ahead =
      std::clamp<std::size_t>(kRereadBytesAhead / (last_bytes + 1), 1, kRereadsAhead);
  if (prefetched_ > position_ + ahead) return;
  prefetched_ = std::max(prefetched_, position_);
  std::array<std::string_view, kRereadsAhead> keys;
  std::size_t count = 0;
  for (const std::size_t end = std::min(prefetched_ + ahead, page_.objects.size());
       prefetched_ < end;) {
    const std::string_view key = page_.objects[prefetched_++].key;
    if (habit_objects_left_ == 0 && is_current(key)) {
      note_seen(space_.is_local(key));
    } else {
      keys[count++] = key;
    }
  }
  const std::uint64_t remote = space_.prefetch({keys.data(), count}, Access::kOnce);
  for (std::size_t i = 0; i < count; ++i) note_seen((remote >> i & 1) == 0);
}

}  // namespace farheap::runtime

// A cache's calls. Each finds a key's value in the newest pending put, or else in its entry.
//
// A read of either waits for nothing if it is local, and nor does a put of the same size.
#include "farheap/detail/cache_core.hpp"

#include <fmt/core.h>

#include <array>
#include <atomic>
#include <functional>
#include <type_traits>

#include "base/pause_point.hpp"
#include "containers/cache/cache_entry.hpp"
#include "containers/cache/flights.hpp"
#include "containers/cache/pending_puts.hpp"
#include "containers/cache/second_chance.hpp"
#include "farheap/detail/outside_group.hpp"
#include "farheap/detail/shared_state.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/oversize_object.hpp"

namespace farheap::detail {
namespace {

using containers::EntryHeader;
using containers::EntryKey;
using containers::PendingPuts;
using containers::SecondChance;

bool has_expired(const PendingPuts::Put& put) {
  return EntryHeader{.expires_ms = put.expires_ms}.expired();
}

class OpenCache final : public CacheCore,
                        public SharedState,
                        public std::enable_shared_from_this<OpenCache> {
 public:
  OpenCache(const ObjectSpace& space, ListClaims list_claims)
      : SharedState(space),
        entries_(unwrap(space).unowned_handle(), list_claims),
        pending_(unwrap(space), entries_.headers(), std::bind_front(&OpenCache::apply, this)) {}

  void start(std::uint64_t capacity_bytes) {
    entries_.set_capacity(capacity_bytes);
    recovered();
  }
  void close() override {
    SharedState::close();
    pending_.abandon();
  }
  void before_flush() override {
    unwrap(space()).let_attachment_rest();
    pending_.settle_all();
    entries_.before_flush();
  }

  void get(std::string_view key, Take take) override { look_up(EntryKey(key), take); }
  bool contains(std::string_view user_key) const override {
    const EntryKey key(user_key);
    require_open();
    bool live = false;
    if (pending_.find(key, [&](PendingPuts::Put& put) { live = !has_expired(put); })) return live;
    const containers::EntryOutline entry = entries_.headers().read(key);
    live = entry.exists() && entries_.is_live(entry.header);
    require_open();  // A cache that is ending is cleared.
    return live;
  }
  void get_or_compute(std::string_view user_key, FunctionRef<std::string()> compute,
                      TimeToLive lifetime, Take take, Replacement* replacement) override {
    const EntryKey key(user_key);
    if (look_up(key, take)) return;
    require_outside_group();
    unwrap(space()).check_writable();
    const auto shared = flights_.share(key, [&](const std::atomic<bool>& superseded) {
      containers::Flights::Result result{{}, KeptNames(entries_.claims_lister())};
      std::string& value = result.bytes;
      // Another flight may have landed since the miss.
      if (look_up(key, [&](std::string_view bytes) { result.names.add(value = bytes); }))
        return result;
      result.names.add(value = compute());
      admit(user_key, key, value);
      const std::int64_t expires_ms = EntryHeader::expiry_after(lifetime);
      // A clear takes no pin, so it may come between these two.
      const auto proceed = [&] { return !superseded; };
      const auto take_value = [&] {
        return Value{value, superseded ? EntryHeader::kCleared : expires_ms};
      };
      store(key, value.size(), {proceed, take_value, replacement});
      return result;
    });
    take(shared->bytes);
  }
  void prefetch(FunctionRef<std::optional<std::string_view>()> next) const override {
    constexpr std::size_t kBatch = 32;
    std::array<EntryKey, kBatch> keys;
    std::array<std::string_view, kBatch> views;
    for (std::size_t count = kBatch; count == kBatch;) {
      for (count = 0; count < kBatch; ++count) {
        const std::optional<std::string_view> key = next();
        if (!key) break;
        views[count] = keys[count] = EntryKey(*key);
      }
      space().prefetch({views.data(), count});
    }
  }

  void put(std::string_view user_key, std::string_view bytes, TimeToLive lifetime,
           Replacement* replacement) override {
    require_outside_group();
    unwrap(space()).check_writable();
    const EntryKey key(user_key);
    const Value value{bytes, EntryHeader::expiry_after(lifetime)};
    admit(user_key, key, bytes);
    // What a value owns depends on the one that it replaces, so such a put is never left pending.
    if (replacement == nullptr && try_put_at_once(key, value)) return;
    const auto proceed = [&] {
      flights_.supersede(key);
      return true;
    };
    store(key, bytes.size(), {proceed, [&] { return value; }, replacement});
  }
  bool erase(std::string_view user_key) override {
    require_outside_group();
    unwrap(space()).check_writable();
    const EntryKey key(user_key);
    recovered();
    pending_.settle(key);
    const bool was_live = entries_.erase(key, [&] { flights_.supersede(key); });
    if (was_live) note_written(key);
    return was_live;
  }
  void erase_expired() override { settled().erase_expired(); }
  void clear(const ObjectSpace& handle) override {
    const WholeCall whole;
    cut_off();
    pause_point("cache.cut_off");
    const auto finish_later = [&] {
      unfinished_clears().add(handle, [self = shared_from_this()] { self->finish_clear(); }, [] {});
    };
    try {
      const runtime::OnAbandon on_exit(finish_later);
      finish_clear();
    } catch (const Unavailable&) {
      finish_later();  // No read finds them meanwhile.
    } catch (const UsageError&) {
      // Beside a lost shard it must save, and the caller holds a write guard. Or else the heap has
      // ended, and has reported that its last writes may be lost.
      if (unwrap(space()).is_open()) finish_later();
    }
  }
  void drop_all() override {
    cut_off();
    drop_cut_off();
  }

  bool empty() override {
    return between_clears([this] {
      pending_.settle_cleared();
      // In this order, because a put is counted before it stops being pending.
      return pending_.empty() && entries_.empty();
    });
  }
  std::uint64_t size() override {
    return between_clears([this] { return settled().size(); });
  }
  std::uint64_t used_bytes() override {
    return between_clears([this] { return settled().used_bytes(); });
  }
  std::uint64_t capacity_bytes() const override { return entries_.capacity_bytes(); }

 private:
  using Value = SecondChance::Value;

  SecondChance& recovered() {
    require_open();
    entries_.recover();
    return entries_;
  }
  SecondChance& settled() {
    recovered();
    await_clear();
    pending_.settle_all();
    return entries_;
  }
  // The totals count a cleared entry until it is swept, so their reader helps a running clear.
  template <class Read>
  std::invoke_result_t<Read> between_clears(Read read) {
    if (runtime::GroupHooks* const group = runtime::Caller::current().group()) {
      std::invoke_result_t<Read> total{};
      group->step_out([&] { total = between_clears(read); });  // It finishes earlier writes.
      return total;
    }
    recovered();
    for (;; yield()) {
      const std::uint64_t clears = clears_cut_off_;
      if (clears_begun_ != clears) continue;
      await_clear();
      if (clears_swept_ < clears) finish_clear();
      const auto total = read();
      if (clears_begun_ == clears) return total;
    }
  }

  runtime::UnfinishedClears& unfinished_clears() const {
    return unwrap(space()).heap().catalog().unfinished_clears();
  }
  // Entries that a clear could not reach must leave the totals once their shard is back.
  void await_clear() {
    runtime::Space& objects = unwrap(space());
    unfinished_clears().await(objects);
    if (!clear_met_loss_ || objects.heap().lost_shards().any()) return;
    try {
      drop_cut_off();
      note_all_written();
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): what is lost goes on counting.
    }
    clear_met_loss_ = false;
  }
  void cut_off() {
    require_outside_group();
    unwrap(space()).check_writable();
    recovered();
    const runtime::OpenWrite change(unwrap(space()));
    // None of these waits, so what is stored while the rest runs is kept.
    ++clears_begun_;
    pending_.clear_all([this] { flights_.supersede_all([this] { entries_.cut_off(); }); });
    ++clears_cut_off_;
  }
  void drop_cut_off() {
    recovered();
    pending_.settle_all();
    entries_.drop_cut_off();
  }
  // A clear is a write to every shard, as a map's is, so it is a flush that reports a loss.
  void finish_clear() {
    const std::uint64_t clears = clears_cut_off_;
    try {
      drop_cut_off();
    } catch (const DataLost&) {
      clear_met_loss_ = true;
      runtime::Space& objects = unwrap(space());
      // The entries that an imported heap lacks cannot come back, so they need no erasure.
      const bool is_inherited =
          !objects.heap().lost_shards().any() && runtime::may_lack_keys(objects);
      if (objects.is_flushed() && !is_inherited) objects.heap().note_lost_write();
    } catch (const runtime::OversizeObject&) {
      throw;
    } catch (const BudgetExceeded& error) {
      throw Unavailable(error.what());  // Guards end, as an outage does.
    }
    note_all_written();
    clears_swept_ = clears;
  }
  void note_all_written() const {
    if (!unwrap(space()).is_flushed()) return;
    runtime::OpenHeap& heap = unwrap(space()).heap();
    for (protocol::ShardIndex shard = 0; shard < heap.shard_count(); ++shard) {
      heap.note_written(shard);
    }
  }
  // An entry's record looks the same if the cache has only marked or dropped it.
  void note_written(std::string_view key) const {
    runtime::Space& objects = unwrap(space());
    if (!objects.is_flushed()) return;
    objects.heap().note_written(objects.heap().shard_of(objects.hash(key)));
  }

  // Readies the cache for a store of this entry, or throws.
  void admit(std::string_view user_key, std::string_view key, std::string_view value) {
    recovered().require_fit(key, sizeof(EntryHeader) + value.size());
    if (!EntryKey::is_long(key)) return;
    runtime::check_sizes(user_key, 0);
    unwrap(space()).heap().catalog().allow_format_4_records();
  }

  bool look_up(std::string_view key, Take take) {
    require_open();
    std::optional<std::string> waiting;
    const auto copy = [&](PendingPuts::Put& put) {
      if (has_expired(put)) return;
      put.used = true;
      waiting = put.value;
    };
    if (pending_.find(key, copy)) {
      if (waiting) take(*waiting);
      return waiting.has_value();
    }
    ReadPin entry = space().read(key);
    if (!entry) return false;
    const EntryHeader header = EntryHeader::of(entry.bytes());
    const bool is_live = entries_.is_live(header);
    require_open();
    if (!is_live) return false;
    take(entry.bytes().substr(sizeof header));
    entry.reset();
    if (header.used == 0)
      unwrap(space()).keep_books([&] { entries_.note_use(key, header.ticket); });
    return true;
  }

  // Overwrites a value of the same size, or leaves the put pending if its key is not local.
  bool try_put_at_once(std::string_view key, const Value& value) {
    const auto supersede = [&] { flights_.supersede(key); };
    bool overwritten = false;
    const auto overwrite = [&](PendingPuts::Put& put) {
      // One that a clear found may have been given its ticket, which is behind the cut-off.
      if (put.value.size() != value.bytes.size() || put.expires_ms == EntryHeader::kCleared) return;
      supersede();
      put.used = !has_expired(put);
      put.expires_ms = value.expires_ms;
      value.bytes.copy(put.value.data(), put.value.size());
      overwritten = true;
    };
    if (pending_.find(key, overwrite)) {
      if (overwritten) return true;
    } else if (std::optional<WritePin> entry = space().write_if_local(key)) {
      if (!entries_.try_overwrite(*entry, value)) return false;
      supersede();
      entry.reset();
      note_written(key);
      return true;
    }
    // Only a put that waits can be told that the line has no room in the pool, or its key is lost.
    return !entries_.line_needs_upkeep() && !runtime::may_be_lost(unwrap(space()), key) &&
           pending_.try_add(key, value.bytes, value.expires_ms, supersede);
  }
  void store(std::string_view key, std::size_t value_bytes, const SecondChance::Store& how) {
    const runtime::OpenChange change(unwrap(space()).gate());
    // Once a part of the line is lost, an older put that came after this one could drop it at once.
    unwrap(space()).heap().lost_shards().any() ? pending_.settle_all() : pending_.settle(key);
    runtime::Headroom headroom(unwrap(space()), key, sizeof(EntryHeader) + value_bytes);
    entries_.store(key, headroom, how);
    note_written(key);
  }
  // A lost shard may come back, with the value that the put has replaced.
  void apply(std::string_view key, runtime::Headroom& headroom) {
    try {
      store_or_erase(key, headroom);
      return note_written(key);
    } catch (const DataLost&) {
      entries_.erase_unread(key);
    } catch (const runtime::OversizeObject&) {
      entries_.erase_if_oversize(key);
    }
    store_or_erase(key, headroom);
    note_written(key);
  }
  // If the value cannot be kept after all, the one that it replaces must not show again.
  void store_or_erase(std::string_view key, runtime::Headroom& headroom) {
    const auto hand_over = [&] {
      pause_point("cache.handing_over");
      const PendingPuts::Put& put = pending_.hand_over();
      return Value{put.value, put.expires_ms, put.used};
    };
    try {
      entries_.store(key, headroom,
                     {.proceed = [] { return true; }, .take_value = hand_over, .accepted = true});
      return;
    } catch (const InvalidArgument&) {  // NOLINT(bugprone-empty-catch)
      // The capacity has been lowered since.
    }
    entries_.erase(key, [] {});
  }

  SecondChance entries_;
  containers::Flights flights_;
  mutable PendingPuts pending_;
  std::atomic<bool> clear_met_loss_{false};
  std::atomic<std::uint64_t> clears_begun_{0};
  std::atomic<std::uint64_t> clears_cut_off_{0};
  std::atomic<std::uint64_t> clears_swept_{0};
};

}  // namespace

std::shared_ptr<CacheCore> CacheCore::open(const ObjectSpace& space, std::uint64_t capacity_bytes,
                                           ListClaims list_claims) {
  if (capacity_bytes < kCacheEntryOverheadBytes) {
    throw InvalidArgument(
        fmt::format("a cache of {} bytes can hold nothing; raise its capacity", capacity_bytes));
  }
  const std::shared_ptr<OpenCache> cache = SharedState::of<OpenCache>(space, list_claims);
  cache->start(capacity_bytes);
  return cache;
}

}  // namespace farheap::detail

// A second-chance cache whose entries and whose order are both far objects.
//
// Every entry has exactly one record with its ticket, in the log or in the hands of one sweeper.
// The totals change under the entry's write pin, and bytes are claimed before they are stored, so
// the capacity is never passed. Entries stand alone, so reads need no recovery after a crash. The
// first change rebuilds the log and the totals from them. Every call first applies the pending puts
// that it could observe.
#include "farheap/detail/cache_core.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <array>
#include <atomic>
#include <functional>

#include "containers/bytes_of.hpp"
#include "containers/cache_entry.hpp"
#include "containers/checkpoint.hpp"
#include "containers/eviction_log.hpp"
#include "containers/flights.hpp"
#include "containers/pending_puts.hpp"
#include "farheap/detail/shared_state.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::detail {
namespace {

using containers::Checkpoint;
using containers::entry_charge;
using containers::EntryHeader;
using containers::EntryKey;
using containers::EvictionLog;
using containers::PendingPuts;

// The records of erased entries are swept out once they outnumber the entries by this many.
constexpr std::uint64_t kSpareRecords = 1024;

enum class Sweep : std::uint8_t { kExpired, kUnused, kAll };

struct Value {
  std::string_view bytes;
  std::int64_t expires_ms = EntryHeader::kNever;
  /// Its caller has been told that it is stored, so a full pool cannot refuse it.
  bool accepted = false;
};

struct Summary {
  std::uint64_t entries = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t last_ticket = 0;
  EvictionLog::Summary log;
};

class SecondChance final : public CacheCore, public SharedState {
 public:
  explicit SecondChance(const ObjectSpace& space)
      : SharedState(space),
        checkpoint_(space.borrow(), sizeof(Summary)),
        log_(space.borrow()),
        pending_(space.borrow(), std::bind_front(&SecondChance::apply, this)) {}

  void set_capacity(std::uint64_t bytes) { capacity_bytes_ = bytes; }
  void close() override {
    SharedState::close();
    pending_.abandon();
  }
  void before_flush() override {
    pending_.settle_for_flush();
    checkpoint_.save([&] {
      return std::string(
          containers::bytes_of(Summary{entries_, used_bytes_, last_ticket_, log_.save()}));
    });
  }

  void get(std::string_view key, Take take) override { look_up(EntryKey(key), take); }
  bool contains(std::string_view user_key) const override {
    const EntryKey key(user_key);
    require_open();
    pending_.settle(key);
    const ReadPin entry = space().read(key);
    return entry && !EntryHeader::of(entry.bytes()).expired();
  }
  void get_or_compute(std::string_view user_key, FunctionRef<std::string()> compute,
                      TimeToLive lifetime, Take take) override {
    const EntryKey key(user_key);
    if (look_up(key, take)) return;
    take(*flights_.share(key, [&](const std::atomic<bool>& superseded) {
      std::string value;
      // Another flight may have landed since the miss.
      if (look_up(key, [&](std::string_view bytes) { value = bytes; })) return value;
      value = compute();
      prepare_to_store(key, value);
      pending_.settle(key);
      store(key, {value, EntryHeader::expiry_after(lifetime)}, [&] { return !superseded; });
      return value;
    }));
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

  void put(std::string_view user_key, std::string_view value, TimeToLive lifetime) override {
    const EntryKey key(user_key);
    const std::int64_t expires_ms = EntryHeader::expiry_after(lifetime);
    const auto supersede = [&] {
      flights_.supersede(key);
      return true;
    };
    prepare_to_store(key, value);
    // Only a put that waits can be told that the line has no room in the pool.
    if (!log_.needs_room() && pending_.try_add(key, value, expires_ms, [&] { supersede(); }))
      return;
    pending_.settle(key);
    store(key, {value, expires_ms}, supersede);
  }
  bool erase(std::string_view user_key) override {
    const EntryKey key(user_key);
    const Checkpoint::Change change(recovered());
    pending_.settle(key);
    WritePin entry = space().write(key);
    flights_.supersede(key);
    if (!entry.exists()) return false;
    const bool live = !EntryHeader::of(entry.view()).expired();
    drop(key, entry);
    return live;
  }
  void erase_expired() override { sweep_lap(Sweep::kExpired); }
  void clear() override {
    flights_.supersede_all();
    sweep_lap(Sweep::kAll);
  }

  std::uint64_t size() override {
    settled();
    return entries_;
  }
  std::uint64_t used_bytes() override {
    settled();
    return used_bytes_;
  }
  std::uint64_t capacity_bytes() const override { return capacity_bytes_; }

 private:
  Checkpoint& recovered() {
    require_open();
    checkpoint_.recover([&](std::string_view summary) { return restore(summary); },
                        [&] { rebuild(); });
    return checkpoint_;
  }
  Checkpoint& settled() {
    recovered();
    pending_.settle_all();
    return checkpoint_;
  }
  bool restore(std::string_view bytes) {
    const Summary summary = Stored<Summary>::load(bytes);
    entries_ = summary.entries;
    used_bytes_ = summary.used_bytes;
    last_ticket_ = summary.last_ticket;
    log_.restore(summary.log);
    return true;
  }
  void rebuild() {
    entries_ = used_bytes_ = 0;
    log_.start_empty();
    for (ObjectScan scan = space().scan(); scan.next();) {
      if (scan.key().starts_with(EntryKey::kPrefix)) {
        const std::uint64_t ticket = EntryHeader::of(scan.value()).ticket;
        ++entries_;
        used_bytes_ += entry_charge(scan.key(), scan.value().size());
        last_ticket_ = std::max(last_ticket_.load(), ticket);
        requeue(ticket, scan.key());
      } else if (!Checkpoint::owns(scan.key()) && !log_.owns(scan.key())) {
        space().erase(scan.key());
      }
    }
  }

  bool look_up(std::string_view key, Take take) {
    require_open();
    pending_.settle(key);
    ReadPin entry = space().read(key);
    if (!entry) return false;
    const EntryHeader header = EntryHeader::of(entry.bytes());
    if (header.expired()) return false;
    take(entry.bytes().substr(sizeof header));
    entry.reset();
    if (header.used != 0) return true;
    WritePin pin = space().internal().write_unless_stalled(key);
    if (pin.exists()) EntryHeader::in(pin).used = 1;
    return true;
  }

  void prepare_to_store(std::string_view key, std::string_view value) {
    require_fit(entry_charge(key, sizeof(EntryHeader) + value.size()));
    recovered();
  }
  // If the value cannot be kept after all, the one that it replaces must not show again.
  void apply(const PendingPuts::Put& put, runtime::Headroom& headroom) {
    const Checkpoint::Change change(checkpoint_);
    const auto drop_old = [&] {
      if (WritePin entry = space().write(put.key); entry.exists()) drop(put.key, entry);
    };
    try {
      store(put.key, {put.value, put.expires_ms, /*accepted=*/true}, headroom, [] { return true; });
    } catch (const InvalidArgument&) {
      drop_old();  // The capacity has been lowered since.
    } catch (const DataLost&) {
      drop_old();
      throw;
    }
  }
  // `proceed` runs under the entry's pin, and may call the store off.
  void store(std::string_view key, const Value& value, FunctionRef<bool()> proceed) {
    runtime::Headroom headroom(space().internal(), key, sizeof(EntryHeader) + value.bytes.size());
    store(key, value, headroom, proceed);
  }
  void store(std::string_view key, const Value& value, runtime::Headroom& headroom,
             FunctionRef<bool()> proceed) {
    const std::uint64_t charge = entry_charge(key, sizeof(EntryHeader) + value.bytes.size());
    const Checkpoint::Change change(checkpoint_);
    for (int i = 0; i < 2 && log_.size() > 2 * entries_ + kSpareRecords; ++i)
      sweep(Sweep::kExpired);
    while (true) {
      require_fit(charge);
      WritePin entry = space().write(key);
      if (!entry.exists() && !value.accepted && log_.needs_room()) {
        entry.reset();
        log_.make_room();
        log_refused_ = false;
        continue;
      }
      if (!proceed()) return;
      const std::uint64_t old_charge = entry.exists() ? entry_charge(key, entry.view().size()) : 0;
      const std::uint64_t growth = charge - std::min(charge, old_charge);
      if (claim(growth)) {
        absl::Cleanup unclaim = [&] { used_bytes_ -= growth; };
        if (try_fill(key, entry, value, headroom)) {
          std::move(unclaim).Cancel();
          if (old_charge > charge) used_bytes_ -= old_charge - charge;
          return;
        }
        std::move(unclaim).Invoke();
        entry.reset();
        headroom.wait();
        continue;
      }
      entry.reset();
      while (used_bytes_ + growth > capacity_bytes_ && growth <= capacity_bytes_) {
        if (!sweep(Sweep::kUnused)) yield();  // Other callers hold the bytes or the records.
      }
    }
  }
  void require_fit(std::uint64_t charge) const {
    if (charge <= capacity_bytes_) return;
    throw InvalidArgument(
        fmt::format("an entry of {} bytes cannot fit a cache of {} bytes; raise its capacity",
                    charge, capacity_bytes_.load()));
  }
  bool claim(std::uint64_t bytes) {
    std::uint64_t used = used_bytes_;
    do {
      if (used + bytes > capacity_bytes_) return false;
    } while (bytes != 0 && !used_bytes_.compare_exchange_weak(used, used + bytes));
    return true;
  }
  // False if `headroom` has to wait.
  bool try_fill(std::string_view key, WritePin& entry, const Value& value,
                runtime::Headroom& headroom) {
    const bool added = !entry.exists();
    const std::size_t bytes = headroom.value_bytes();
    if ((added || entry.view().size() != bytes) &&
        !space().internal().try_resize(entry, headroom, entry.view().substr(0, bytes))) {
      return false;
    }
    std::ranges::copy(value.bytes, entry.bytes().begin() + sizeof(EntryHeader));
    EntryHeader& header = EntryHeader::in(entry);
    header.used = !added && !header.expired() ? 1 : 0;
    header.expires_ms = value.expires_ms;
    if (!added) return true;
    header.ticket = ++last_ticket_;
    ++entries_;
    log_.push(header.ticket, key);
    return true;
  }
  void drop(std::string_view key, WritePin& entry) {
    const std::uint64_t charge = entry_charge(key, entry.view().size());
    entry.erase();
    used_bytes_ -= charge;
    --entries_;
  }

  void sweep_lap(Sweep what) {
    const Checkpoint::Change change(settled());
    for (std::uint64_t left = log_.size(); left != 0 && sweep(what); --left) {
    }
  }
  // Looks at the oldest record. Returns false if there is none.
  bool sweep(Sweep what) {
    const std::optional<EvictionLog::Record> record = log_.pop();
    if (!record) return false;
    bool kept = false;
    try {
      kept = judge(*record, what);
    } catch (...) {
      log_.push(record->ticket, record->key);
      throw;
    }
    if (kept) requeue(record->ticket, record->key);
    return true;
  }
  // Returns whether the record's entry lives on.
  bool judge(const EvictionLog::Record& record, Sweep what) {
    WritePin entry = space().write(record.key, Access::kOnce);
    if (!entry.exists()) return false;
    const EntryHeader header = EntryHeader::of(entry.view());
    if (header.ticket != record.ticket) return false;
    if (what == Sweep::kAll || (what == Sweep::kUnused && header.used == 0) || header.expired()) {
      drop(record.key, entry);
      return false;
    }
    if (what == Sweep::kUnused) EntryHeader::in(entry).used = 0;
    return true;
  }
  void requeue(std::uint64_t ticket, std::string_view key) {
    log_.push(ticket, key);
    try {
      if (!log_refused_) log_.make_room();
    } catch (const PoolFull&) {
      // Sweeps must work in a full pool. The record stays local, and the next new key reports it.
      log_refused_ = true;
    }
  }

  Checkpoint checkpoint_;
  EvictionLog log_;
  containers::Flights flights_;
  mutable PendingPuts pending_;
  std::atomic<bool> log_refused_{false};
  std::atomic<std::uint64_t> capacity_bytes_{0};
  std::atomic<std::uint64_t> entries_{0};
  std::atomic<std::uint64_t> used_bytes_{0};
  std::atomic<std::uint64_t> last_ticket_{0};
};

}  // namespace

std::shared_ptr<CacheCore> CacheCore::open(const ObjectSpace& space, std::uint64_t capacity_bytes) {
  if (capacity_bytes < kCacheEntryOverheadBytes) {
    throw InvalidArgument(
        fmt::format("a cache of {} bytes can hold nothing; raise its capacity", capacity_bytes));
  }
  const std::shared_ptr<SecondChance> cache = SharedState::of<SecondChance>(space);
  cache->set_capacity(capacity_bytes);
  return cache;
}

}  // namespace farheap::detail

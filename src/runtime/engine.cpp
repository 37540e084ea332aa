#include "runtime/engine.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "base/cpus.hpp"
#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "client/record_run.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/oversize_object.hpp"
#include "runtime/interface/patience.hpp"
#include "runtime/interface/state_room.hpp"
#include "runtime/tasks/scheduler.hpp"
#include "runtime/tasks/stack_room.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// A waiter that blames guards says so this often, at the least.
constexpr Duration kPinnedMemory = 250ms;
// How long a read miss waits for unsaved objects to leave, before it goes past the budget.
constexpr Duration kReadPatience = 250ms;
constexpr Duration kLongestPace = 20ms;
constexpr int kEvictionStepsToHelp = 256;
// Steps over pinned objects are slow, and one thread may be finding room for many reads in turn.
constexpr Duration kLongestHelp = 5ms;
constexpr int kEvictionStepsPerTurn = 8;
constexpr int kBorrowAttempts = 4;
// For the small objects that a call may need while it holds the largest, and containers' records.
constexpr std::size_t kSegmentsBesideLargest = 3;
// `malloc` may never give a larger buffer back.
constexpr std::size_t kMostBytesToLendFromMalloc = 32 * kKiB;

std::uint32_t thread_number() { return Scheduler::pins().thread().thread_number(); }

// A thread's part in eviction. It is only a hint, so it does for any runtime.
struct Duty {
  /// What it has allocated since its last turn or slice of eviction, with each object counted as
  /// somewhat larger.
  std::size_t owed_bytes = 0;
};
constinit thread_local Duty duty;
constexpr std::size_t kOwedBytesPerObject = 256;
constexpr std::size_t kOwedBytesPerSlice = 4 * kKiB;

Evictor::Worker evicting(std::uint32_t thread, Evictor::Reach reach = Evictor::Reach::kAny) {
  const PartitionSet kept = Roster::last_view().kept;
  return {thread, kept != 0 ? static_cast<std::uint32_t>(std::countr_zero(kept)) : thread, reach};
}

}  // namespace

Engine::Engine(const RuntimeOptions& options)
    : limit_(options),
      roster_(Roster::partitions_for(usable_cpu_count(), limit_.most_bytes()), usable_cpu_count()),
      store_(
          limit_.most_bytes(),
          [this] {
            revise_pressure();
            background_.wake(*this);
            if (!background_.is_this_thread()) growth_.pause_if_ahead();
          },
          roster_.partitions()),
      write_back_(store_.arena, [this] { return store_.log.free_bytes(); }),
      evictor_(store_, write_back_),
      fetches_(store_.arena, limit_.most_bytes()),
      background_(roster_) {
  if (limit_.follows_cgroup()) background_.call([this] { follow_memory_limit(); });
}

Engine::~Engine() {
  background_.stop();
  if (!limit_.follows_cgroup()) return;
  StackRoom::of_this_process().lift();
  StateRoom::of_this_process().lift();
}

Job::Progress Engine::step(Instant now) {
  if (growth_.wants_look()) follow_memory_limit();
  index_fitter_.step(now);
  repay_overdraft();
  evictor_.forget_large_objects(now);
  evictor_.stall_room().revise(now);
  write_back_.note_stall_room(evictor_.stall_room().bytes(store_.arena.limit_bytes()));
  const bool dropped = sweeper_.step(now);
  store_.arena.limit_closing_time(now);
  const bool leaves_it = background_.is_relieved() && evictor_.backlog() < kBackgroundJoinsKeepers;
  const Evictor::Worker worker =
      evicting(thread_number(), leaves_it ? Evictor::Reach::kLeftovers : Evictor::Reach::kAny);
  int steps = 0;
  while (steps < kEvictionStepsPerTurn && evictor_.step(now, worker)) ++steps;
  if (store_.arena.room() >= 0 || now >= sheds_until_) stop_shedding();
  revise_pressure();
  const bool prepared = start_preparing_memory();
  if (steps != 0 || dropped || prepared) return Progress::kWorked;
  return evictor_.has_work() || index_fitter_.has_work() || sweeper_.has_work() ? Progress::kWaiting
                                                                                : Progress::kIdle;
}

// Small pages are quick enough to touch here.
bool Engine::start_preparing_memory() {
  const auto start = [this](Prefaulter& prefaulter) {
    const bool handed_on = store_.arena.pages() == Mapping::Pages::kHuge && prefaulter.wake();
    return !handed_on && prefaulter.step();
  };
  const bool fitted = index_fitter_.has_memory_to_fit() && start(index_prefaulter_);
  return (open_heaps_ != 0 && store_.arena.wants_segments() && start(segment_prefaulter_)) ||
         fitted;
}

bool Engine::prepare_segments() {
  return store_.arena.prepare_segments([this](Block block) { store_.dirty.prepare(block); });
}

void Engine::wait_for_pacer() {
  const auto passed = [&] { return pacer_.try_settle(store_.log.free_bytes()); };
  const Instant now = Clock::now();
  if (background_.is_relieved()) run_streams({.now = now, .thread_number = thread_number()});
  wait({.ready = passed, .deadline = now + kLongestPace, .backlog = this});
}

void Engine::revise_pressure() {
  const Pressure eviction = evictor_.pressure();
  publish(eviction_pressure_, eviction);
  publish(sending_pressure_, write_back_.pressure());
  store_.admission.note_main_full(evictor_.is_main_full());
  pacer_.turn(eviction >= kWritesArePaced && !write_back_.is_empty());
}

bool Engine::make_room(const Turn& turn) { return sweep_own(turn.thread_number, turn.now); }

bool Engine::sweep_own(std::uint32_t thread, Instant now) {
  duty.owed_bytes = 0;
  if (is_inherited() || !evictor_.step(now, evicting(thread, Evictor::Reach::kOwn))) return false;
  if (eviction_pressure_.load(std::memory_order_relaxed) >= kIdleThreadsHelp) revise_pressure();
  return true;
}

bool Engine::run_streams(const Turn& turn) {
  if (is_inherited()) return false;
  if (background_.streams().take_turn(turn)) return true;
  return turn.is_idle && sending_pressure_.load(std::memory_order_relaxed) >= kIdleKeepersSend &&
         help_to_send();
}

// A keeper that waits for room takes no turns, and the streams are what makes room.
bool Engine::use_spare_time(Instant now) {
  return (background_.is_relieved() &&
          run_streams({.now = now, .thread_number = thread_number(), .is_idle = true})) ||
         help(now, Helper::kIdle, 0);
}

bool Engine::help(Instant now, Helper helper, Pressure flush_pressure) {
  const Pressure eviction = eviction_pressure_.load(std::memory_order_relaxed);
  const Pressure sending = sending_pressure_.load(std::memory_order_relaxed);
  const bool is_short = eviction >= kRateComesFirst;
  const bool is_sending_behind = std::max(sending, flush_pressure) >= kIdleHelpersSend;
  if ((is_short || (helper == Helper::kIdle && is_sending_behind)) && help_to_send()) return true;
  if (!calls_for(eviction, helper)) return false;
  Evictor::Worker worker = evicting(thread_number());
  worker.is_brief = !is_short;
  const bool evicted = evictor_.step(now, worker);
  revise_pressure();
  return evicted;
}

// Once writers are held up, the rate matters more than any one query's delay.
bool Engine::help_to_send() {
  const bool writers_wait = eviction_pressure_.load(std::memory_order_relaxed) >= kFullPressure - 1;
  using Slice = StreamRoles::Slice;
  return background_.streams().send(writers_wait ? Slice::kLong : Slice::kShort, thread_number());
}

void Engine::sweep_away(SpaceIndex space, Sweeper::Haste haste) {
  sweeper_.add(space, haste);
  background_.wake(*this);
}

void Engine::abandon(const void* group, std::span<const SpaceIndex> spaces) {
  evictor_.wait_for_steps();  // One that is saving must find the same owner for all of its entries.
  sweeper_.adopt(group, spaces);
  evictor_.wait_for_steps();
  background_.wake(*this);
}

void Engine::grow_index(bool found_no_room) {
  index_fitter_.help(found_no_room);
  if (index_fitter_.has_work()) background_.keep_awake(*this);
  if (store_.arena.room() < 0) evictor_.step(Clock::now(), evicting(thread_number()));
}

void Engine::follow_memory_limit() {
  Arena& arena = store_.arena;
  StackRoom& stacks = StackRoom::of_this_process();
  const Instant now = Clock::now();
  const std::size_t committed_bytes = arena.committed_bytes();
  const bool has_new_stacks = stacks.has_unmeasured();
  if (growth_.wants_look()) limit_.look_again();
  const bool reads_limits = limit_.is_look_due(now);
  if (reads_limits) client::release_idle_pages(now);
  pause_point("limit.looking");
  if (const auto budget =
          limit_.revise(arena.limit_bytes(), committed_bytes, now, stacks.kernel_bytes())) {
    arena.set_limit(*budget, limit_.grace_bytes());
    store_.log.follow_limit();
    store_.evicted.follow_limit();
    store_.admission.probation.follow_limit(*budget);
    write_back_.follow_limit();
    background_.keep_awake(*this);
  }
  stacks.revise(limit_.room().at_once_bytes, limit_.room().in_all_bytes);
  // A budget that the program has set will not give way, and may yet fill.
  const std::size_t unfilled_bytes =
      limit_.is_default() ? 0
                          : arena.limit_bytes() - std::min(committed_bytes, arena.limit_bytes());
  const std::size_t spare_bytes = limit_.room().in_all_bytes;
  StateRoom::of_this_process().revise(spare_bytes - std::min(spare_bytes, unfilled_bytes));
  if (reads_limits && limit_.is_default()) growth_.note_look(committed_bytes);
  const bool is_near_limit =
      !stacks.has_room() || (has_new_stacks && limit_.room().at_once_bytes != SIZE_MAX) ||
      (limit_.gives_way() && arena.committed_bytes() > arena.limit_bytes() / 2);
  background_.set_alarm(now + (is_near_limit ? 5ms : 100ms), [this] { follow_memory_limit(); });
}

Log::Appender Engine::append_to(Queue queue) {
  background_.demand().note();
  return {store_.log, queue, evicting(thread_number()).home};
}

Entry* Engine::try_allocate(const Allocation& wanted) {
  background_.demand().note();
  const std::uint32_t thread = thread_number();
  const auto from = [&](Queue queue, Urgency urgency) {
    return store_.log.try_allocate(queue, urgency, evicting(thread).home, wanted.space, wanted.key,
                                   wanted.value_bytes);
  };
  bool is_oversize = false;
  if (wanted.value_bytes > store_.arena.segment_bytes()) {
    is_oversize = block_bytes_for(wanted) > largest_block_bytes();
    if (is_oversize && wanted.urgency == Urgency::kNormal) return nullptr;
    evictor_.expect_large_object(wanted.value_bytes);
  }
  // A writer that takes no turns makes its own room, so that loads scale with their threads.
  if (wanted.urgency == Urgency::kNormal &&
      (duty.owed_bytes += kOwedBytesPerObject + wanted.value_bytes) >= kOwedBytesPerSlice) {
    duty.owed_bytes = 0;
    if (eviction_pressure_.load(std::memory_order_relaxed) != 0 || evictor_.has_sweeps(thread))
      sweep_own(thread, Clock::now());
  }
  Instant help_until;
  for (int steps = 0;; ++steps) {
    if (Entry* entry = is_oversize ? nullptr : from(wanted.queue, Urgency::kNormal)) return entry;
    const Instant now = Clock::now();
    if (steps == 0) help_until = now + kLongestHelp;
    if (steps == kEvictionStepsToHelp || now >= help_until) break;
    const bool sent = wanted.urgency == Urgency::kNormal && help_to_send();
    if (!sent && !evictor_.step(now, evicting(thread))) break;
  }
  background_.keep_awake(*this);
  // While the pool is behind, erasures would pile up in the room that read misses need.
  if (wanted.urgency == Urgency::kErase && write_back_.is_empty())
    return from(Queue::kErased, Urgency::kErase);
  if (wanted.urgency != Urgency::kReadMiss && wanted.urgency != Urgency::kLateReadMiss)
    return nullptr;
  for (int attempt = 0; attempt < kBorrowAttempts; ++attempt) {
    while (store_.log.has_lent_enough() && evictor_.recycle_borrowed(Clock::now(), thread)) {
    }
    if (Entry* entry = from(Queue::kBorrowed, wanted.urgency)) {
      entry->change_locked(State::kBorrowed, 0);
      return entry;
    }
    if (!evictor_.recycle_borrowed(Clock::now(), thread)) break;
  }
  return nullptr;
}

std::size_t Engine::bytes_beside_index(std::size_t index_bytes) const {
  const std::size_t fixed = index_bytes + fetches_.bytes() + models_.bytes() +
                            write_back_.allowance_bytes() +
                            static_cast<std::size_t>(store_.log.reserve_bytes(Urgency::kNormal));
  return store_.arena.limit_bytes() - std::min(fixed, store_.arena.limit_bytes());
}

std::size_t Engine::block_bytes_for(const Allocation& wanted) const {
  return store_.log.block_bytes_for(Entry::bytes_for(wanted.key.size(), wanted.value_bytes));
}

std::size_t Engine::largest_block_bytes() const {
  const std::size_t bytes = evictable_bytes();
  const std::size_t besides = (kSegmentsBesideLargest * store_.arena.segment_bytes()) +
                              (bytes / DirtyMap::kBytesPerMapByte);
  return bytes - std::min(bytes, besides);
}

void Engine::throw_oversize(const Allocation& wanted) const {
  const std::size_t limit = store_.arena.limit_bytes();
  // The reserves grow with the budget, and by a step where segments become larger.
  const std::size_t needed = limit - largest_block_bytes() + block_bytes_for(wanted);
  throw OversizeObject(
      fmt::format("an object of {} does not fit in the local budget of {}; it needs one of {}",
                  format_bytes(wanted.value_bytes), format_bytes(limit),
                  format_bytes(((needed + (needed / 16)) / kMiB + 1) * kMiB)),
      wanted.value_bytes);
}

Entry* Engine::allocate(Allocation wanted, Duration timeout, FunctionRef<bool()> give_up,
                        Instant asked_at) {
  const std::size_t block_bytes = block_bytes_for(wanted);
  const bool large = block_bytes != store_.arena.segment_bytes();
  // One that is only read needs nothing beside it, and the index shrinks as the rest leaves.
  const bool is_write = wanted.urgency == Urgency::kNormal;
  if (large && block_bytes > (is_write ? largest_block_bytes()
                                       : bytes_beside_index(index_fitter_.least_bytes()))) {
    throw_oversize(wanted);
  }
  const auto demand = static_cast<std::int64_t>(large ? block_bytes : 0);
  store_.log.add_demand(demand);
  CallCleanup withdraw([&] { store_.log.add_demand(-demand); });

  const Instant start = Clock::now();
  Patience with_pool(timeout, start);
  Patience with_guards(timeout, start);
  // Those that stood in line while another waited in vain do not each wait as long again.
  Duration in_line = found_pinned_at_.load() > asked_at ? start - asked_at : Duration::zero();
  while (true) {
    Entry* entry = nullptr;
    const auto ready = [&] { return (entry = try_allocate(wanted)) != nullptr || give_up(); };
    if (wait({.ready = ready, .deadline = Clock::now() + 20ms, .backlog = this})) {
      if (entry != nullptr) crowd_.note_served(is_write, Clock::now());
      return entry;
    }
    Caller::current().check_not_cut_short();
    const Instant now = Clock::now();
    with_pool.look(now);
    with_guards.look(now);
    if (large && block_bytes > evictable_bytes() && index_fitter_.has_work() &&
        !with_pool.is_spent()) {
      with_guards.note_progress();
    }
    if (write_back_.is_empty() && !try_take_back_lent()) {
      const Duration pinned = in_line + with_guards.waited();
      const Duration longest = std::min(kPinnedTime, timeout);
      if (pinned < longest / 2) continue;
      if (longest < kPinnedTime && !large && crowd_.explains_wait(longest / 2, now)) {
        if (pinned < longest) continue;
        throw Unavailable(fmt::format(
            "other calls took all the local room that came free in {}; nothing was lost, so try "
            "again, and raise the budget if this goes on",
            format_duration(timeout)));
      }
      blamed_guards_at_ = now;  // A miss's own wait began sooner.
      if (pinned < longest) continue;
      found_pinned_at_ = now;
      throw_pinned();
    }
    with_guards.note_progress();
    in_line = {};
    if (wanted.urgency == Urgency::kReadMiss && now - std::min(asked_at, start) >= kReadPatience) {
      wanted.urgency = Urgency::kLateReadMiss;
    }
    if (with_pool.is_spent()) {
      throw Unavailable(fmt::format(
          "local memory is full of unsaved objects, and the pool has made no room in {}; nothing "
          "was lost, so check `farheap status` and try again",
          format_duration(timeout)));
    }
  }
}

void Engine::throw_pinned() const {
  throw BudgetExceeded(
      fmt::format("guards pin the whole local budget of {}, or open containers fill it; "
                  "release some, or raise the budget",
                  format_bytes(store_.arena.limit_bytes())));
}

void Engine::throw_if_pinned() const {
  if (Clock::now() < blamed_guards_at_.load() + kPinnedMemory) throw_pinned();
}

Entry* Engine::try_overdraw(const Allocation& wanted) {
  const auto bytes = static_cast<std::int64_t>(Arena::large_block_bytes(
      Entry::bytes_for(wanted.key.size(), wanted.value_bytes) + Entry::kAlignment));
  const std::size_t most_bytes = std::max(store_.arena.limit_bytes() / 16, 4 * kMiB);
  if (std::cmp_greater(overdrawn_bytes_ + bytes, most_bytes)) return nullptr;
  Entry* entry = store_.log.try_allocate(wanted.queue, Urgency::kOverdraft, thread_number(),
                                         wanted.space, wanted.key, wanted.value_bytes);
  if (entry == nullptr) return nullptr;
  // Left uncounted for now, so that read misses keep their reserve.
  store_.log.add_demand(bytes);
  store_.arena.charge(-bytes);
  overdrawn_bytes_ += bytes;
  return entry;
}

void Engine::repay_overdraft() {
  const std::int64_t bytes = overdrawn_bytes_.load(std::memory_order_relaxed);
  if (bytes == 0 || store_.log.free_bytes() < bytes) return;
  store_.arena.charge(bytes);
  store_.log.add_demand(-bytes);
  overdrawn_bytes_ -= bytes;
}

std::shared_ptr<void> Engine::reserve(std::size_t bytes, Duration timeout) {
  if (bytes > evictable_bytes()) {
    throw BudgetExceeded(fmt::format("{} cannot be set aside from the local budget of {}",
                                     format_bytes(bytes),
                                     format_bytes(store_.arena.limit_bytes())));
  }
  std::shared_ptr<void> held = charge(bytes);
  wait({.ready = [this] { return store_.arena.room() >= 0; },
        .deadline = Clock::now() + std::min(kPinnedTime, timeout)});
  return held;
}

std::size_t Engine::bytes_beyond(std::size_t resident_bytes) const {
  const std::size_t evictable = evictable_bytes();
  const std::size_t kept_bytes = resident_bytes + (resident_bytes / 4) + (evictable / 16);
  return evictable - std::min(evictable, kept_bytes);
}

void Engine::release_memory_beyond(std::size_t resident_bytes) {
  if (const std::size_t bytes = bytes_beyond(resident_bytes); bytes != 0)
    reserve(bytes, kPinnedTime);
}

void Engine::note_heap_opened() {
  ++open_heaps_;
  stop_shedding();
}

void Engine::note_heap_closed() {
  if (--open_heaps_ != 0) return;
  shed_bytes_ = static_cast<std::int64_t>(bytes_beyond(0));
  sheds_until_ = Clock::now() + kPinnedTime;
  store_.arena.charge(shed_bytes_);
  background_.wake(*this);
}

void Engine::stop_shedding() {
  if (shed_bytes_ == 0) return;
  store_.arena.charge(-std::exchange(shed_bytes_, 0));
  revise_pressure();
  if (!limit_.follows_cgroup()) return;
  limit_.look_again();  // A look meanwhile took the charge for memory in use.
  follow_memory_limit();
}

std::shared_ptr<void> Engine::reserve_for_read(std::size_t bytes, std::size_t object_bytes,
                                               Duration timeout, Instant asked_at) {
  const std::size_t evictable = evictable_bytes();
  const std::size_t spare = evictable - std::min(evictable, 2 * object_bytes);
  std::shared_ptr<void> held = charge(std::min(bytes, spare));
  const Instant late_at = Clock::now() + kReadPatience;
  const auto is_over = [&] {
    const std::int64_t room = store_.arena.room();
    return room >= 0 ||
           (room >= store_.log.reserve_bytes(Urgency::kLateReadMiss) && Clock::now() >= late_at);
  };
  const Instant since = found_pinned_at_.load() > asked_at ? asked_at : Clock::now();
  wait({.ready = is_over, .deadline = since + std::min(kPinnedTime, timeout)});
  return held;
}

std::shared_ptr<void> Engine::reserve_for_page(std::size_t bytes, Duration timeout) {
  return reserve_for_read(std::min(bytes, evictable_bytes() / 2), 0, timeout, Clock::now());
}

std::shared_ptr<char> Engine::try_lend(std::size_t bytes, bool may_pass_share) {
  if (is_inherited()) return nullptr;
  Arena& arena = store_.arena;
  lent_bytes_ += bytes;
  absl::Cleanup refuse = [&] { lent_bytes_ -= bytes; };
  if (has_lent_past_share() && !may_pass_share) return nullptr;
  evict_for(bytes);
  // Read misses keep the other half of their margin.
  const std::int64_t keep_bytes = store_.log.reserve_bytes(Urgency::kLateReadMiss) / 2;
  const auto amount = static_cast<std::int64_t>(bytes);
  if (arena.room() - amount < keep_bytes) return nullptr;
  if (bytes <= kMostBytesToLendFromMalloc) {
    char* const memory = std::allocator<char>().allocate(bytes);
    std::move(refuse).Cancel();
    arena.charge(amount);
    return {memory, [this, bytes, amount](char* lent) {
              std::allocator<char>().deallocate(lent, bytes);
              if (!is_inherited()) store_.arena.charge(-amount);
              lent_bytes_ -= bytes;
            }};
  }
  const std::optional<Block> block = arena.take_large(bytes, keep_bytes);
  if (!block) return nullptr;
  std::move(refuse).Cancel();
  return {block->begin, [this, bytes, lent = *block](char*) {
            if (!is_inherited()) store_.arena.give_back(lent);
            lent_bytes_ -= bytes;
          }};
}

bool Engine::try_take_back_lent() {
  if (!has_lent_past_share()) return false;
  bool has_taken = false;
  PinTable::look_at_guards(store_.arena.whole(), [&](PinTable& pins, PinTable::Pin pin) {
    const OldValue* const old = pins.old_value(pin);
    has_taken = has_taken ||
                (old != nullptr && old->lent && old->try_leave_to_pool(*old->space, pins, pin));
  });
  return has_taken;
}

void Engine::evict_for(std::size_t bytes) {
  const auto is_short = [&] {
    return std::cmp_less(store_.arena.room() - store_.log.reserve_bytes(Urgency::kNormal), bytes);
  };
  if (!is_short()) return;
  evictor_.expect_large_object(bytes);
  const Instant end = Clock::now() + (kLongestHelp * (1 + (bytes / kMiB)));
  for (Instant now = Clock::now(); now < end && is_short(); now = Clock::now()) {
    if (!evictor_.step(now, evicting(thread_number()))) break;
  }
  background_.keep_awake(*this);
}

std::shared_ptr<void> Engine::charge(std::size_t bytes) {
  const auto amount = static_cast<std::int64_t>(bytes);
  store_.arena.charge(amount);
  background_.wake(*this);
  return {this, [this, amount](void*) { store_.arena.charge(-amount); }};
}

}  // namespace farheap::runtime

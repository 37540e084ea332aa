#include "runtime/heap/core_heap.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <any>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "base/pause_point.hpp"
#include "client/pool_access.hpp"
#include "farheap/errors.hpp"
#include "protocol/disk_id.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/guarded_wait.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/revocable_call.hpp"
#include "runtime/memory/stalled_readers.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// Threads that wait take in their own replies. This is for prefetches that no one waits for yet.
constexpr Duration kReadPollPeriod = 500us;
constexpr Duration kTimeToForgetHints = 5s;

std::exception_ptr closed_error(std::string_view heap) {
  return std::make_exception_ptr(UsageError(fmt::format("heap \"{}\" is closed", heap)));
}

}  // namespace

CoreHeap::CoreHeap(std::shared_ptr<Engine> engine, std::string_view name,
                   const HeapOptions& options, CatalogHooks::Make make_catalog,
                   std::optional<protocol::HeapId> reads_other_than)
    : engine_(std::move(engine)),
      name_(name),
      timeout_(client::checked_timeout(options.timeout)),
      fetcher_(*this, *engine_),
      session_(attach(options, reads_other_than)),
      id_(session_->heap_id()),
      shard_count_(session_->shard_count()),
      outbox_(shard_count_, engine_->store().dirty, engine_->write_back(),
              {.write =
                   [this](client::WriteBatch batch, client::Done saved) {
                     session_->write(std::move(batch), std::move(saved));
                   },
               .wake =
                   [this](bool at_once) {
                     Background& background = engine_->background();
                     at_once ? background.wake(pumping_) : background.keep_awake(pumping_);
                   },
               .before_copying =
                   [this](std::span<const Outbox::Copy> copies) {
                     foreign_objects_.look_through(copies);
                   },
               .may_send = [this](Ticket batch) { return foreign_objects_.may_send(batch); }}),
      catalog_(make_catalog(*this)) {
  gate().set_refusal(HeapGate::Keeper::kClose, closed_error(name_));
  session_->on_fenced([this](std::exception_ptr error) { fence(std::move(error)); });
  session_->on_recall([this] {
    if (standing_ != Standing::kOwned) return;
    credit_.request_settling();
    journal_credit_.note_recall();
  });
  engine_->background().call([this] { engine_->note_heap_opened(); });
  foreign_pointers_.enter();
}

std::shared_ptr<client::HeapSession> CoreHeap::attach(
    const HeapOptions& options, std::optional<protocol::HeapId> reads_other_than) {
  const bool asks = options.ask_for_handover || options.take_over;
  Duration wait = asks ? timeout_ : Duration::zero();
  if (options.wait_for_owner)
    wait = client::checked_duration("wait_for_owner", *options.wait_for_owner);
  std::optional<Duration> silence;
  if (options.take_over) silence = Duration::zero();
  if (const auto& given = options.replace_silent_owner_after)
    silence = client::checked_duration("replace_silent_owner_after", *given);
  const Pending<std::shared_ptr<client::HeapSession>> opened;
  client::HeapSession::open(
      engine_->background().loop(),
      {.pool = client::pool_or_default(options.pool),
       .key_file = options.key_file,
       .heap_name = name_,
       .create = options.create,
       .take_over = options.take_over,
       .ask_for_handover = asks,
       .wait_for_owner = wait,
       .replace_silent_owner_after = silence,
       .is_keeper = true,
       .read_width = options.read_width,
       .timeout = timeout_,
       .reads_other_than = reads_other_than,
       .on_routes =
           [this](const client::ReadRoutes& routes) {
             lost_shards_.follow(routes);
             deal_.follow(routes);
             if (std::ranges::any_of(routes.servers, protocol::has_disk, &client::ReadServer::id))
               engine_->expect_stalls();
             fetcher_.set_routes(routes);
           }},
      opened.callback());
  return opened.take();
}

void CoreHeap::close(Ending ending) {
  if (ending == Ending::kDestroy ||
      gate().stage(HeapGate::Keeper::kClose) == HeapGate::Stage::kSealed) {
    foreign_pointers_.note_nothing_to_lose();
  }
  gate().seal_for_good();
  foreign_pointers_.leave();
  meters_.stop_serving();
  revoke_abandoned(AbandonedPins::Kind::kAll);
  Background& background = engine_->background();
  std::vector<protocol::ContainerId> temporaries;
  for_each_space([&](Space& space) {
    if (core_of(space).is_temporary_in_pool()) temporaries.push_back(space.id());
  });
  const Pending<> ended;
  background.call([&] {
    standing_ = Standing::kClosed;
    outbox_.fail(closed_error(name_));
    foreign_objects_.leave(ending == Ending::kDestroy);
    fetcher_.stop();
    ending == Ending::kDestroy ? session_->destroy(ended.callback())
                               : session_->drop_and_close(temporaries, ended.callback());
  });
  catalog_->stop();
  const auto spaces = spaces_.close();
  for (const auto& space : spaces) space->close();
  wait_until([&] {
    return ended.ready() && fetcher_.is_drained() && credit_.is_idle() && !barrier_.is_running() &&
           catalog_->is_idle();
  });
  for (const auto& space : spaces) space->detach();
  spaces_.leave_runtime();
  background.call([&] {
    outbox_.seal();
    outbox_.pump(Clock::now());
    barrier_.tick(Clock::now());
    background.retire(*this);
    background.retire(pumping_);
    engine_->note_heap_closed();
  });
  background.call([] {});  // Anything posted meanwhile still names this heap.
  if (ending == Ending::kDestroy) ended.take();
}

// The new owner's open waits for this.
void CoreHeap::fence(std::exception_ptr error) {
  if (is_closed()) return;
  pause_point("heap.fenced");
  outbox_.fail(std::move(error));
  standing_ = Standing::kFenced;
  foreign_pointers_.note_failure();
  catalog_->stop();
  spaces_.refuse_calls();
}

void CoreHeap::make_unusable(std::exception_ptr error) {
  is_unusable_ = true;
  told_fenced_ = true;  // It has no write to lose.
  engine_->background().call([&] { fence(std::move(error)); });
}

void CoreHeap::disown_in_child() {
  gate().open_in_child();
  catalog_->stop();
  spaces_.refuse_calls_in_child();
}

void CoreHeap::check_own_process() const {
  if (!is_inherited()) return;
  throw Forked(fmt::format(
      "heap \"{}\" was opened before fork(), and still belongs to the parent; a child can use only "
      "the heaps that it opens itself",
      name_));
}

void CoreHeap::check_owned() {
  check_own_process();
  if (standing_ != Standing::kFenced) return;
  if (!ErrorsUnheard::on_this_thread()) told_fenced_ = true;
  std::rethrow_exception(outbox_.failure());
}

std::uint64_t CoreHeap::count_uses() {
  std::uint64_t uses = stats().total.accesses;
  for (const auto& space : spaces_.all()) {
    if (const auto attachment = space->attachment()) uses += attachment->local_changes();
  }
  return uses;
}

bool CoreHeap::has_told_of_loss() {
  return told_fenced_ || (uses_at_failed_close_ && uses_at_failed_close_ == count_uses() &&
                          gate().stage(HeapGate::Keeper::kClose) == HeapGate::Stage::kUnchanged);
}

bool CoreHeap::was_fenced_with_unsaved_writes() {
  wait_until([this] { return !barrier_.is_running(); });
  bool unsaved = std::ranges::any_of(spaces_.all(), [](const auto& space) {
    return space->is_flushed() && space->drop_gate().unsaved_drops() != 0;
  });
  for_each_resident([&](const Entry& entry) {
    const auto& owner =
        static_cast<CoreSpace&>(engine_->store().owner_of(entry));  // NOLINT(*-downcast)
    unsaved = unsaved || (owner.is_flushed() && (entry.has(State::kDirty | State::kHeld) ||
                                                 !outbox_.is_saved(entry.ticket)));
  });
  try {
    flush_attachments();
  } catch (const Error&) {
    unsaved = true;  // One of them had something to write.
  }
  return unsaved;
}

void CoreHeap::for_each_resident(FunctionRef<void(const Entry&)> visit) {
  Store& store = engine_->store();
  for (std::size_t partition = 0; partition < store.index.partitions(); ++partition) {
    store.index.for_each(partition, [&](const Entry& entry) {
      if (store.group_of(entry) != this) return;
      const auto& owner = static_cast<CoreSpace&>(store.owner_of(entry));  // NOLINT(*-downcast)
      if (!owner.is_stale(entry)) visit(entry);
    });
  }
}

Job::Progress CoreHeap::step(Instant now) {
  Progress progress = Progress::kIdle;
  bool waiting = barrier_.tick(now);
  if (standing_ == Standing::kOwned) {
    credit_.look_at_deposits();
    waiting = journal_credit_.give_back_if_due(now) || waiting;
  }
  if (fetcher_.reader().relieve(now)) progress = Progress::kWorked;
  if (now >= next_read_poll_) {
    if (fetcher_.poll_neglected(now, now - kReadPollPeriod / 2)) progress = Progress::kWorked;
    next_read_poll_ = now + kReadPollPeriod;
    waiting = waiting || fetcher_.has_work();
  }
  return std::max(progress, waiting ? Progress::kWaiting : Progress::kIdle);
}

bool CoreHeap::contains(const Entry& entry) const {
  const Store& store = engine_->store();
  return store.arena.whole().contains(&entry) && store.group_of(entry) == this;
}

bool CoreHeap::holds_guard(const Space* only) const {
  return Scheduler::pins().holds_any_of([&](const Entry& entry) {
    return contains(entry) && (only == nullptr || &engine_->store().owner_of(entry) ==
                                                      static_cast<const CoreSpace*>(only));
  });
}

bool CoreHeap::is_in_a_writers_way(const Caller& caller) const {
  // NOLINTNEXTLINE(*-downcast)
  return static_cast<const PinTable&>(caller).holds_any_of(
      [this](const Entry& entry) { return contains(entry) && entry.has(State::kWanted); });
}

void CoreHeap::revoke_abandoned(AbandonedPins::Kind kind) const {
  AbandonedPins::revoke(kind, [this](const Entry& entry) { return contains(entry); });
  if (!AbandonedPins::is_exiting() || is_inherited() || outbox_.has_failed()) return;
  Store& store = engine_->store();
  PinTable::look_at_guards(store.arena.whole(), [&](PinTable& pins, PinTable::Pin pin) {
    const Entry& entry = pins.entry(pin);
    if (!contains(entry)) return;
    // NOLINTNEXTLINE(*-downcast)
    static_cast<CoreSpace&>(store.owner_of(entry)).save_earlier_write(pins, pin);
  });
}

bool CoreHeap::has_write_guard() const {
  bool found = false;
  PinTable::look_at_guards(engine_->store().arena.whole(), [&](PinTable& pins, PinTable::Pin pin) {
    // A group's pins rest too, but the gate can drain those, unless their thread is in `exit`.
    if (pins.has_open_change() && !AbandonedPins::is_exiting()) return;
    found = found || (!pins.is_in_update(pin) && contains(pins.entry(pin)));
  });
  return found;
}

bool CoreHeap::is_in_update() {
  bool found = std::ranges::any_of(PinTable::all(), [this](const auto& caller) {
    return RevocableCall::outermost(*caller, gate()).has_value();
  });
  PinTable::look_at_guards(engine_->store().arena.whole(), [&](PinTable& pins, PinTable::Pin pin) {
    found = found || (pins.is_in_update(pin) && contains(pins.entry(pin)));
  });
  return found;
}

void CoreHeap::charge(CoreSpace& space, std::uint64_t hash, std::uint64_t bytes) {
  pause_point("credit.needed");
  if (try_charge(space, hash, bytes)) return;
  const PacedTime paced(space);
  HintRoom& hints = hooks().hint_room();
  const bool had_hints = hints.is_taken();
  try {
    try {
      return credit_.charge(space.paid_tables(), shard_of(hash), bytes);
    } catch (const PoolFull&) {
      if (!(had_hints || hints.is_taken()) || !hints.ask_back()) throw;
    }
    GuardedWait guarded;
    wait_no_later_than(Clock::now() + kTimeToForgetHints,
                       [&] { return !hints.is_taken() || guarded.must_end(); });
    credit_.charge(space.paid_tables(), shard_of(hash), bytes);
  } catch (const Fenced&) {
    check_owned();
    throw;
  }
}

HeapCredit::Needs CoreHeap::needs_of_credit() {
  return {
      .timeout = timeout_,
      .save_unguarded = [this] { return save_unguarded(); },
      .unsaved_bytes = [this] { return flushable_bytes(); },
      .saving_waits_for_caller = [this] { return barrier_.is_in_own_task(); },
      .wake = [this] { engine_->background().keep_awake(*this); },
      .keep_alive = [this] { return std::make_shared<std::any>(std::pair(shared(), session_)); }};
}

JournalCredit::Needs CoreHeap::needs_of_journal_credit() {
  return {.unsaved_bytes = [this] { return outbox_.unsaved_group_bytes(); },
          .save_groups = [this] { save_queued(); },
          .wake = [this] { engine_->background().keep_awake(*this); },
          .lock_in_line = [this](Mutex& mutex) { return lock_in_line(mutex); }};
}

bool CoreHeap::save_unguarded() {
  const auto whole = barrier_.start(Flush::Scope::kEverything);
  // The barrier may need a container's lock, whose holder waits for this.
  wait({.ready =
            [&] {
              return outbox_.has_failed() || *whole != Unlinks::kUnsaved || barrier_.is_held_up();
            },
        .deadline = Clock::now() + 1s});
  try {
    if (!outbox_.has_failed()) barrier_.flush({Flush::Scope::kObjectsAndErasures});
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // The pool is out of reach, and the barrier goes on.
  }
  const Ticket ticket = outbox_.send_all();
  wait_until([&] { return outbox_.has_failed() || outbox_.is_saved(ticket); });
  return !outbox_.has_failed();
}

bool CoreHeap::try_save_objects_alone() try {
  if (!barrier_.guard_waits().is_held_up() && !outbox_.is_saved(outbox_.send_all())) return false;
  barrier_.flush({Flush::Scope::kObjects});
  return true;
} catch (const Error&) {
  return false;
}

void CoreHeap::start_flush() {
  barrier_.start(Flush::Scope::kEverything);
  outbox_.send_all();
}

bool CoreHeap::is_ending() {
  const auto is_shut = [this](HeapGate::Keeper keeper) {
    return gate().stage(keeper) >= HeapGate::Stage::kSifting;
  };
  return is_shut(HeapGate::Keeper::kClose) || is_shut(HeapGate::Keeper::kHandover) ||
         AbandonedPins::is_exiting();
}

bool CoreHeap::help(Instant now, Helper helper) {
  DirtyPass& pass = barrier_.pass();
  const Pressure flush_pressure = pass.pressure();
  // A late flush goes first, since eviction may never be done.
  return (calls_for(flush_pressure, helper) && pass.help()) ||
         engine_->help(now, helper, flush_pressure);
}

void CoreHeap::wait_for_barrier(FunctionRef<bool()> is_done, const GuardWaits& guard_waits) {
  check_owned();
  const auto revoke_and_look = [&] {
    revoke_abandoned(AbandonedPins::Kind::kWrites);
    return is_done();
  };
  wait_watching(revoke_and_look, {&guard_waits});
  check_owned();
}

void CoreHeap::flush_attachments() {
  if (is_published()) return;
  spaces_.for_each_active([this](CoreSpace& space) {
    const std::lock_guard lock(space.attachment_flush_mutex());
    flush_attachment(space);
  });
}

void CoreHeap::flush_attachment(CoreSpace& space) try {
  if (const auto attachment = space.attachment()) attachment->before_flush();
} catch (const DataLost&) {
  space.wake_attachment();
  note_lost_write();
} catch (...) {
  space.wake_attachment();
  throw;
}

void CoreHeap::around_saving(FunctionRef<void()> save) {
  const absl::Cleanup settle_after = [this, deposits = credit_.take_deposits()] {
    credit_.settle(deposits);
  };
  spaces_.for_each_active([](CoreSpace& space) { space.note_barrier_began(); });
  written_shards_.begin_barrier();
  save();
  if (written_shards_.end_barrier(lost_shards_)) note_lost_write();
  spaces_.for_each_active([](CoreSpace& space) { space.note_barrier_ended(); });
}

void CoreHeap::note_plain_free(std::uint64_t number, PlainFree kind) {
  barrier_.note_plain_free();
  Scheduler::pins().announced_free() = {{id_, number}, kind};
}

void CoreHeap::refuse_free() {
  fence(std::make_exception_ptr(Fenced(fmt::format(
      "heap \"{}\" saves nothing more, since it has freed an object with owning fields, and "
      "another heap that may point to it was taken over or closed with unsaved writes; close both, "
      "open them again, and repeat what was not flushed",
      name_))));
  std::rethrow_exception(outbox_.failure());
}

bool CoreHeap::has_held_frees() const {
  const std::shared_ptr<CoreSpace> objects = spaces_.find(kObjectsContainer);
  return objects && objects->has_held_erasures();
}

bool CoreHeap::has_frees_behind_other_heaps() const {
  return barrier_.has_had_plain_free() && has_other_holders() && has_held_frees();
}

std::function<Unlinks()> CoreHeap::save_unlinks_elsewhere() {
  return has_held_frees() ? save_other_holders() : [] { return Unlinks::kSaved; };
}

// In this order, since an object gets its ticket before it looks clean.
bool CoreHeap::has_unsaved_objects() {
  const std::shared_ptr<CoreSpace> objects = spaces_.find(kObjectsContainer);
  return objects && (objects->dirty_bytes() != 0 ||
                     !outbox_.is_saved(static_cast<Ticket>(objects->version())));
}

std::uint64_t CoreHeap::flushable_bytes() {
  std::uint64_t bytes = 0;
  spaces_.for_each_active([&](const CoreSpace& space) { bytes += space.dirty_bytes(); });
  return bytes;
}

void CoreHeap::wait_for_pool(FunctionRef<bool()> ready, Backlog* backlog) {
  if (!ready()) wait_patiently(ready, backlog);
}

void CoreHeap::wait_for_task(FunctionRef<bool()> is_done, const GuardWaits* its_waits) {
  its_waits != nullptr ? wait_watching(is_done, {&barrier_.guard_waits(), its_waits})
                       : wait_watching(is_done, {&barrier_.guard_waits()});
}

void CoreHeap::wait_for_task_in_write(FunctionRef<bool()> is_done) {
  GuardedWait guarded;
  wait_for_task(
      [&] { return is_done() || (guarded.must_end() && guarded.has_kept_reader_too_long()); },
      nullptr);
  if (is_done()) return;
  throw Unavailable(
      "a write is waiting for the pool, and readers are waiting for its object; nothing was "
      "changed, so check `farheap status` and try again");
}

void CoreHeap::wait_watching(FunctionRef<bool()> is_done,
                             std::initializer_list<const GuardWaits*> guard_waits) {
  if (is_done()) return;
  absl::InlinedVector<GuardWaits::Watch, 2> watches;
  for (const GuardWaits* waits : guard_waits) watches.emplace_back(*waits, timeout_);
  bool done = false;
  wait_patiently(
      [&] {
        done = done || is_done();
        return done || std::ranges::any_of(watches, &GuardWaits::Watch::is_overdue);
      },
      nullptr, guard_waits);
  if (!done) Barrier::throw_held_up_by_guard();
}

std::unique_lock<Mutex> CoreHeap::lock_in_line(Mutex& mutex) {
  std::unique_lock lock(mutex, std::defer_lock);
  if (AbandonedCalls::try_lock(lock)) return lock;
  const Duration waited = wait_patiently([&] { return AbandonedCalls::try_lock(lock); }, nullptr);
  Scheduler::pins().time_in_line() = {waited, Clock::now()};
  return lock;
}

Patience CoreHeap::patience(Instant now) const {
  return {timeout_, now, std::exchange(Scheduler::pins().time_in_line(), {})};
}

std::uint64_t CoreHeap::saving_progress() const {
  return outbox_.saved_ticket() + (outbox_.has_failed() ? 0 : session_->stats().upload_progress);
}

Duration CoreHeap::wait_patiently(FunctionRef<bool()> ready, Backlog* backlog,
                                  std::initializer_list<const GuardWaits*> tasks) {
  // An awaited task may fetch many objects, one by one, before it has anything to save.
  const auto count_progress = [&] {
    std::uint64_t count = saving_progress();
    for (const GuardWaits* task : tasks) count += task->answered_misses();
    return count;
  };
  const StalledReaders::Wait for_pool(Scheduler::pins());
  for (Patience left = patience(Clock::now());;) {
    const std::uint64_t progress = count_progress();
    bool done = false;
    wait({.ready = [&] { return (done = ready()) || outbox_.has_failed(); },
          .deadline = left.next_look(),
          .backlog = backlog});
    left.look(Clock::now());
    if (count_progress() != progress) left.note_progress();
    if (done) return left.waited();
    check_owned();
    if (outbox_.has_failed()) std::rethrow_exception(outbox_.failure());
    if (left.is_spent()) throw_unavailable();
  }
}

void CoreHeap::flush() {
  const std::uint64_t told = told_losses_;
  barrier_.flush();
  if (is_closed()) gate().check_not_sealed();  // It closed while this caller waited.
  report_losses_since(told);
}

void CoreHeap::report_losses_since(std::uint64_t told) {
  const std::uint64_t losses = lost_writes();
  if (losses == told) return;
  if (!ErrorsUnheard::on_this_thread()) told_losses_ = losses;
  throw DataLost(
      fmt::format("some writes to heap \"{}\" went to a shard that has lost every copy, and cannot "
                  "be read; all "
                  "other writes are saved",
                  name_));
}

void CoreHeap::allow_mirrors(const MirrorFormat& format, std::function<bool()> mirrors_serve) {
  outbox_.allow_mirrors(format,
                        {.is_lost = [this](auto shard) { return lost_shards_.contains(shard); },
                         .mirrors_serve = std::move(mirrors_serve)});
}

void CoreHeap::save_queued() {
  const Ticket ticket = outbox_.send_all();
  wait_for_pool([&] { return outbox_.is_saved(ticket); });
}

void CoreHeap::save_queued(std::uint64_t hash) {
  const Ticket ticket = outbox_.send_all();
  wait_for_pool([&] { return outbox_.is_saved(ticket, hash); });
}

HeapStats CoreHeap::stats() {
  HeapStats stats;
  const auto spaces = spaces_.all(&stats.total);
  absl::flat_hash_map<std::string, std::size_t> places;
  for (const auto& space : spaces) {
    const ContainerStats one = space->stats();
    stats.total += one;
    if (one.name.empty()) continue;  // The catalog's own.
    const auto [place, is_new] = places.emplace(one.name, stats.containers.size());
    if (is_new) stats.containers.push_back({.name = one.name});
    stats.containers[place->second] += one;
  }
  stats.budget_bytes = engine_->store().arena.limit_bytes();
  stats.committed_bytes = engine_->store().arena.committed_bytes();
  meters_.report_models(stats);
  const client::LinkStats datagrams = fetcher_.stats();
  const client::SessionStats streams = session_->stats();
  stats.datagrams_sent = datagrams.requests;
  stats.datagrams_received = datagrams.replies;
  stats.hedged_reads = datagrams.hedged_reads;
  stats.stream_sends = streams.sends;
  stats.bytes_sent = datagrams.bytes_sent + streams.bytes_sent;
  stats.bytes_received = datagrams.bytes_received + streams.bytes_received;
  stats.pool_bytes = streams.pool_bytes;
  return stats;
}

Residency CoreHeap::residency() {
  Residency residency;
  for_each_resident([&](const Entry& entry) {
    if (entry.has(State::kAbsent)) return;
    ++residency.objects;
    residency.value_bytes += entry.value_bytes();
  });
  return residency;
}

}  // namespace farheap::runtime

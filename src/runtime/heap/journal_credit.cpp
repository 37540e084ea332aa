#include "runtime/heap/journal_credit.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/random_id.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

// Groups up to this size write no shared counter on their way in. The least journal allows for
// them.
constexpr std::size_t kUncountedGroupBytes = 512;
constexpr std::size_t kLeastJournalBytes = 16 * kKiB;
// An idle heap keeps this much, so that a small group seldom waits for the session's thread.
constexpr std::size_t kKeptJournalBytes = 64 * kKiB;
constexpr Duration kTurnWithALoan = std::chrono::milliseconds(100);
// For room that is short though no other heap's loan is waited for, as while a server frees memory.
constexpr Duration kPatienceForALoan = std::chrono::seconds(3);

// The pause is random, or heaps that each got a part of their room would meet again.
void pause_for_loan() {
  wait_no_later_than(Clock::now() + std::chrono::milliseconds(10 + (random_id() % 40)),
                     [] { return false; });
}

}  // namespace

JournalCredit::JournalCredit(client::HeapSession& session, Needs needs)
    : session_(session), needs_(std::move(needs)) {}

std::size_t JournalCredit::journal_bytes_with(std::size_t admitted_bytes) const {
  return std::min(admitted_bytes + needs_.unsaved_bytes() + (kLeastJournalBytes / 2),
                  GroupJournal::kMostJournalBytes);
}

std::optional<JournalRoom::Admission> JournalCredit::try_admit(std::size_t bytes) {
  const bool is_counted = bytes > kUncountedGroupBytes;
  const std::size_t admitted = is_counted ? admitted_bytes_ += bytes : admitted_bytes_ + bytes;
  Admission admission(*this, is_counted ? bytes : 0);
  if (journal_bytes_with(admitted) > open_bytes_) return std::nullopt;
  return admission;
}

JournalRoom::Admission JournalCredit::admit(std::size_t bytes, bool may_wait) {
  const auto lock =
      may_wait ? needs_.lock_in_line(mutex_) : std::unique_lock(mutex_, std::try_to_lock);
  if (!may_wait && (!lock || turn_ends_at_ != Instant::max()))
    throw Unavailable("the room for a group's journal is not at hand");
  const auto needed = [&] { return journal_bytes_with(admitted_bytes_ + bytes); };
  std::optional<Instant> refused_at;
  while (needed() > open_bytes_) {
    const std::size_t ample = std::max(std::bit_ceil(needed()), kLeastJournalBytes);
    if (refused_at || turn_ends_at_ != Instant::max()) drain();
    try {
      hold(refused_at ? needed() : ample, may_wait);
    } catch (const PoolFull&) {
      if (!may_wait || (refused_at && Clock::now() >= *refused_at + kPatienceForALoan)) throw;
      // The first try asks for more than it needs, so its refusal shows nothing.
      if (refused_at) pause_for_loan();
      refused_at = refused_at.value_or(Clock::now());
    }
  }
  admitted_bytes_ += bytes;
  return {*this, bytes};
}

void JournalCredit::hold(std::size_t journal_bytes, bool may_wait) {
  journal_bytes = std::max(journal_bytes, held_bytes_);
  const Pending<bool> covered;
  session_.expect_journal(GroupJournal::footprint(journal_bytes));
  session_.cover(may_wait, covered.callback());
  absl::Cleanup end_cover = [this] {
    session_.expect_journal(GroupJournal::footprint(held_bytes_));
    session_.end_cover();
  };
  const Caller& caller = Caller::current();
  wait_until([&] { return covered.ready() || (may_wait && caller.is_cut_short()); });
  if (!covered.ready()) throw Unavailable("the room for a group's journal is not at hand");
  const bool is_borrowed = covered.take();
  open_bytes_ = held_bytes_ = journal_bytes;
  if (is_borrowed || journal_bytes > kKeptJournalBytes) {
    is_owed_ = true;
    needs_.wake();
  }
  if (!is_borrowed || turn_ends_at_ != Instant::max()) return;
  turn_ends_at_ = Clock::now() + kTurnWithALoan;
  std::move(end_cover).Cancel();
}

// A group that has been admitted may be waiting for the caller's guard, so it is not waited for.
void JournalCredit::drain() {
  open_bytes_ = 0;
  needs_.save_groups();
  try_give_back();
}

bool JournalCredit::try_give_back() {
  if (!is_unused()) return false;
  const std::size_t open = open_bytes_.exchange(0);
  if (!is_unused()) {
    open_bytes_ = open;
    return false;
  }
  const bool was_borrowed = std::exchange(turn_ends_at_, Instant::max()) != Instant::max();
  is_owed_ = false;
  const bool keeps_some = !is_recalled_.exchange(false) && !was_borrowed;
  open_bytes_ = held_bytes_ = keeps_some ? std::min(held_bytes_, kKeptJournalBytes) : 0;
  session_.expect_journal(GroupJournal::footprint(held_bytes_));
  if (was_borrowed) session_.end_cover();
  return true;
}

bool JournalCredit::give_back_if_due(Instant now) {
  if (!is_owed_) return false;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && !try_give_back() && now >= turn_ends_at_) open_bytes_ = 0;
  return is_owed_;
}

void JournalCredit::note_recall() {
  is_recalled_ = true;
  is_owed_ = true;
  needs_.wake();
}

}  // namespace farheap::runtime

// Decides whether a copy that came from a disk has every saved write that the record credits it
// with.
//
// An old disk is a true picture of an earlier moment. So the copy is sound for the epochs that it
// saw end, and each later one needs the word of another copy of that epoch, which had every write
// that was saved in it. A disk that is known to be old takes that word only from a copy that has
// passed, and no waiver passes it. Any other lacks a second's writes at most, and takes any word.
//
// A copy is emptied only if copies that have passed can refill it. Proof that it is behind is an
// inference, so by itself it only has the heap sealed. The copy may then be all that is left to
// clone, and makes way only for a complete member that has more.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/data_messages.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::server {

class CopyCheck {
 public:
  /// From the best to the worst.
  enum class Verdict : std::uint8_t {
    kSound,
    kOpen,
    kBehind,  // It is kept, and a waiver passes it only once the heap is sealed.
    kOld,     // It is to be refilled.
  };
  enum class Trust : std::uint8_t {
    kRecent,
    kOld,     // Its disk is known to be old.
    kSealed,  // Its heap is, and so may lack saved writes.
  };

  /// The copy has taken nothing in the epoch `briefed_in`, or since.
  CopyCheck(protocol::Shard shard, protocol::ServerId self, const protocol::CopyState& own,
            protocol::Epoch briefed_in);

  protocol::Epoch shard_epoch() const { return shard_.epoch; }

  /// Another holder's state, at this shard epoch.
  void hear(protocol::ServerId holder, const protocol::CopyState& state);
  /// A holder's watermark lags, so its tail may have saved writes too. If the copy needs those to
  /// pass, and may take them, this is the version that they follow.
  std::optional<protocol::Version> wanted_tail(protocol::ServerId holder) const;
  /// The holder must then be heard again, since a watermark may have shortened that tail first.
  void note_pulled(protocol::ServerId holder) { answers_.at(holder).is_pulled = true; }
  /// The owner's watermark, at this shard epoch.
  void hear_owner(protocol::Version saved) { owners_word_ = saved; }
  void set_trust(Trust trust) { trust_ = trust; }
  /// For `protocol::WaiveCheck`.
  void waive() { is_waived_ = true; }
  /// Any holder may have proof against the copy, so a waiver waits for the word of all that are
  /// asked.
  void await(protocol::ServerId holder);
  void note_broken_link(protocol::ServerId holder);

  Verdict verdict() const;
  /// Whether copies that have passed can refill it, and no answer that is still to come could save
  /// it.
  bool is_replaceable() const;
  /// If so, an open verdict stays open until an owner or the leader acts.
  bool has_heard_every_holder() const;
  /// The copy's own, with the tails that it has merged.
  protocol::Extent extent() const;
  /// A complete twin with a later watermark and no other write than this complete copy, or null.
  const protocol::CopyState* find_twin_with_later_watermark() const;

 private:
  /// Epochs of one of the copy's spans that are in doubt.
  struct Doubt {
    protocol::Epoch from = 0;
    protocol::Epoch until = 0;
    protocol::Version reach;  // It has the span's writes up to here.
  };

  struct Answer {
    protocol::CopyState state;
    bool is_pulled = false;
    bool is_merged = false;  // Its tail had been pulled before it gave this state.
  };

  void add_doubt(protocol::Epoch since, protocol::Epoch until);
  static bool has_all_under_watermark(const Doubt& doubt, const protocol::Extent& other);
  static bool has_all(const Doubt& doubt, const Answer& answer);
  /// Where the holder's span starts that has the epoch before `until`. `until` if it has none.
  protocol::Epoch span_before(protocol::ServerId holder, protocol::Epoch until) const;
  bool shares_epochs(const Doubt& doubt, protocol::ServerId holder) const;
  bool may_take_tail(protocol::ServerId holder) const;
  /// For a shard with no complete member: the epoch from which nobody can come to rely on this
  /// copy.
  protocol::Epoch superseded_since() const;
  bool is_settled(const Doubt& doubt) const;
  /// Whether it lacks a watermark that may have been saved in one of its spans.
  bool seems_behind() const;
  bool is_behind_owner() const;
  /// The end of the holder's last span in which a write can have been saved before that epoch, and
  /// without this copy. Zero if it has none.
  protocol::Epoch end_of_other_span(protocol::ServerId holder, protocol::Epoch before) const;
  /// What the other's watermark proves about a doubt: `kSound` if nothing.
  Verdict weigh_watermark(const Doubt& doubt, const protocol::Extent& other) const;
  /// The same for its first watermark, which still tells once later writes have been saved.
  Verdict weigh_first_word(const Doubt& doubt, const protocol::Extent& other) const;
  /// Every saved write is in the span of its epoch. So one with no date belongs to this copy's
  /// spans unless another holder accounts for it.
  Verdict weigh_undated(const protocol::Extent& other) const;
  Verdict verdict_when_waived() const;
  bool is_complete(protocol::ServerId holder) const;
  bool has_more_to_clone(protocol::ServerId holder) const;
  bool has_nothing_to_add(protocol::ServerId holder) const;
  bool has_heard_every_twin() const;

  protocol::Shard shard_;
  protocol::ServerId self_;
  protocol::CopyState own_;
  std::vector<Doubt> doubts_;
  std::map<protocol::ServerId, Answer> answers_;
  std::set<protocol::ServerId> awaited_;
  std::set<protocol::ServerId> out_of_reach_;
  protocol::Version owners_word_;
  Trust trust_ = Trust::kRecent;
  bool is_waived_ = false;
};

}  // namespace farheap::server

// How far a copy of a shard has got. Comparing two extents shows whether a disk has gone back.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/version.hpp"

namespace farheap::protocol {

/// The word of a fill's source: no write of its spans was saved after that shard epoch.
struct SaveDate {
  std::uint64_t epoch = 0;
  std::optional<Version> up_to;  // If set, it says nothing of newer writes.
  bool is_exact = false;         // The last write under its watermark was saved in that very epoch.
};

struct Extent {
  /// The first epoch from which the copy has every saved write, counting fills that have ended.
  std::uint64_t since = UINT64_MAX;
  /// The last shard epoch in which it was beyond doubt. It has all that it took in earlier ones.
  std::uint64_t sure_in = 0;
  /// It has taken every write of its span up to this one.
  Version through;
  /// The last write under its watermark, which a copy that is as recent must have reached.
  Version last_saved;
  /// No write under its watermark was saved, and none at all was taken, in a later shard epoch.
  std::uint64_t saved_in = 0;
  std::uint64_t written_in = 0;
  /// The first watermark that an owner sent it as a member, or since its twin was ousted, and the
  /// last epoch in which it was sent. It covers all earlier epochs.
  std::uint64_t first_word_in = 0;
  Version first_word;
  /// Zero if `last_saved` was saved in `saved_in` itself. Otherwise the copy knows only that this
  /// happened before this epoch.
  std::uint64_t undated_before = 0;
  /// Its spans before `since` hold no newer write. Nor did it, when its last fill ended.
  Version earlier_newest;
  /// `first_writer()` and `has_idle_start()`, which share a word because messages cannot grow.
  std::uint64_t beginnings = 0;
  static constexpr std::uint64_t kIdleStart = std::uint64_t{1} << 63;

  /// The first owner that has sent it a write since it last joined, or zero.
  std::uint64_t first_writer() const { return beginnings & ~kIdleStart; }
  /// Nothing was saved in the epochs [since, first_word_in), so `first_word` names an earlier
  /// write.
  bool has_idle_start() const { return (beginnings & kIdleStart) != 0; }
  void set_idle_start(bool is_idle) { beginnings = first_writer() | (is_idle ? kIdleStart : 0); }

  void move_start(std::uint64_t epoch) {
    if (epoch != since) set_idle_start(false);
    since = epoch;
  }

  /// For `ReadTail`.
  std::uint64_t first_owner_in_view() const {
    if (first_word_in != 0) return 1;
    return first_writer() != 0 ? first_writer() : UINT64_MAX;
  }

  /// For a watermark from the owner, before the writes that came with it.
  void note_watermark(Version saved, std::uint64_t shard_epoch) {
    if (saved.owner_epoch == 0) return;
    // Nothing has ever been saved, so the leader may make it complete with no fill.
    if (saved == Version{1, 0}) since = 0;
    const bool predates_joining = first_word_in == 0 && first_writer() == 0;
    if (first_word_in == 0 || saved == first_word) {
      first_word_in = shard_epoch;
      first_word = saved;
    }
    // With no number it names no write, and says that all the earlier owners' are saved.
    const Version last = saved.number != 0 ? saved : through;
    if (last <= last_saved || last > saved) return;
    last_saved = last;
    through = std::max(through, last);
    saved_in = written_in;
    undated_before = predates_joining ? std::max(std::min(since, shard_epoch), written_in + 1) : 0;
  }

  /// For writes that the owner has sent, applied or not.
  void note_sent(std::uint64_t owner_epoch, std::uint64_t shard_epoch) {
    written_in = shard_epoch;
    if (first_writer() == 0) beginnings |= owner_epoch;
  }

  /// For writes of the owner's that have been applied. They may follow some that were refused.
  void note_writes(Version first, Version last) {
    const Version previous{first.owner_epoch, first.number - 1};
    if (first.number == 1 || previous <= through) through = std::max(through, last);
  }

  /// The owner's stream to this copy starts, or starts again, with that write. Each earlier one is
  /// saved, or has been taken here. An owner that is levelling sends no watermark to say so.
  void note_start(Version first) {
    if (first.number > 1) through = std::max(through, {first.owner_epoch, first.number - 1});
  }

  /// For a page of a fill, by a member that joined in that epoch.
  void note_page(Version saved, std::uint64_t joined_in, const SaveDate& date) {
    if (saved > last_saved) {
      // A page can overtake the owner's watermark.
      const bool was_sent_here =
          saved.number != 0 && written_in >= joined_in && saved.owner_epoch >= first_writer();
      if (was_sent_here) saved_in = written_in;
      undated_before = was_sent_here ? 0 : joined_in;
      last_saved = saved;
    }
    through = std::max(through, saved);
    written_in = std::max(written_in, joined_in - 1);
    if (undated_before == 0) return;
    const std::uint64_t latest = undated_before - 1;
    const bool is_covered = last_saved <= date.up_to.value_or(last_saved);
    saved_in = std::max(saved_in, is_covered ? std::min(date.epoch, latest) : latest);
    if (date.is_exact && is_covered && saved == last_saved && saved_in == date.epoch)
      undated_before = 0;
  }

  bool operator==(const Extent&) const = default;
  FARHEAP_FIELDS(since, sure_in, through, last_saved, saved_in, written_in, first_word_in,
                 first_word, undated_before, earlier_newest, beginnings)
};

}  // namespace farheap::protocol

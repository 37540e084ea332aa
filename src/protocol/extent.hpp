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

  /// For a watermark from the owner, before the writes that came with it.
  void note_watermark(Version saved, std::uint64_t shard_epoch) {
    if (saved.owner_epoch == 0) return;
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
  }

  /// For writes of the owner's that have been applied. They may follow some that were refused.
  void note_writes(Version first, Version last) {
    if (first.number == 1 || Version{first.owner_epoch, first.number - 1} <= through) {
      through = std::max(through, last);
    }
  }

  /// For a page of a fill, by a member that joined in that epoch.
  void note_page(Version saved, std::uint64_t joined_in, const SaveDate& date) {
    // The page has overtaken the owner's watermark for a write that was sent here.
    if (saved > last_saved && saved.number != 0 && written_in >= joined_in) saved_in = written_in;
    last_saved = std::max(last_saved, saved);
    through = std::max(through, saved);
    const bool is_dated = last_saved <= date.up_to.value_or(last_saved);
    saved_in = std::max(saved_in, is_dated ? std::min(date.epoch, joined_in - 1) : joined_in - 1);
    written_in = std::max(written_in, joined_in - 1);
  }

  bool operator==(const Extent&) const = default;
  FARHEAP_FIELDS(since, sure_in, through, last_saved, saved_in, written_in, first_word_in,
                 first_word)
};

}  // namespace farheap::protocol

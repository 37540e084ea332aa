// The arithmetic of a shard's copies: which of them add up to a complete one, and what to merge
// next. protocol/heap_record.hpp says what a copy's span is.
//
// A disk whose span starts earlier than it remembers is taken for an old one. So a member's `since`
// goes back only as far as its disk has recorded, and the rest stays among its ousted spans.
#pragma once

#include <limits>

#include <set>
#include "protocol/heap_record.hpp"

namespace farheap::coordinator {

using protocol::ServerTest;

/// Each span may yet bridge a gap, and a server that comes and goes must not swell the record for
/// ever. So with this many it is admitted again only in place of a member that is given up.
inline constexpr std::size_t kMostSpansOfAServer = 8;
bool has_too_many_spans(const protocol::Shard& shard, protocol::ServerId id);

/// The first epoch from which the copies on servers that pass `usable` hold, between them, every
/// saved write. Nothing has been saved in the epoch `unused`, or later.
protocol::Epoch held_between(const protocol::Shard& shard, const ServerTest& usable,
                             protocol::Epoch unused = std::numeric_limits<protocol::Epoch>::max());
/// Whether they hold them all.
bool covered(const protocol::Shard& shard, const ServerTest& usable,
             protocol::Epoch unused = std::numeric_limits<protocol::Epoch>::max());

/// The first epoch from which the member's own server holds every saved write.
protocol::Epoch held_since(const protocol::Shard& shard, const protocol::Member& member);

std::set<protocol::ServerId> servers_in(const protocol::Shard& shard);

/// Nothing was saved in the epochs [since, until), so a span that reaches them covers them too.
/// Returns whether any has grown.
bool bridge_idle_epochs(protocol::Shard& shard, protocol::Epoch since, protocol::Epoch until);

/// Ends the spans of released copies short of every filling member's. An owner does not level such
/// a copy, so it must not complete a shard that the owner may have read.
void detach_released_copies(protocol::Shard& shard);
/// How far the copy's span may go by that rule.
protocol::Epoch latest_end(const protocol::Shard& shard, const protocol::OustedCopy& copy);

/// Adds the server's copy to the list. A disk's spans each keep their start.
void list_as_released(const protocol::Shard& shard, const protocol::OustedCopy& whole,
                      protocol::OustedCopies& list);

/// Puts on record what `lender`, which is filling, holds so far, so that it can be a source.
void lend_span(protocol::Shard& shard, const protocol::Member& lender, protocol::Epoch epoch);

/// The usable copy that would extend the member's span furthest, or zero. A complete member beats
/// an ousted copy, and the member's present source beats its equals.
protocol::ServerId best_source(const protocol::Shard& shard, const protocol::Member& member,
                               const ServerTest& usable);

/// Extends a member's span by its source's as of `epoch`, if the report is about the fill under
/// way. `recorded_since` is where the span starts by its disk's word.
void finish_fill(protocol::Shard& shard, protocol::ServerId server, protocol::Epoch since,
                 protocol::ServerId source, protocol::Epoch epoch,
                 protocol::Epoch recorded_since = 0);

/// Takes a member out as of `epoch`, keeping its copy. `replacement`, unless zero, gets its place.
/// If that has an ousted copy it keeps it, which may yet turn out to be the last of what it holds.
void oust(protocol::Shard& shard, protocol::ServerId server, protocol::ServerId replacement,
          protocol::Epoch epoch);

/// For a shard that has just been lost. From then on `oust` keeps its members in order of arrival.
/// One that has rejoined after a gap counts as the elder, since no owner can level its old tail.
void put_eldest_first(protocol::Shard& shard);

/// For a lost shard, which then stays lost whatever returns.
void give_up_old_copies(protocol::Shard& shard);

/// For a shard that is no longer lost. protocol/returned_copy.hpp says what follows.
void mark_returned_copies(protocol::Shard& shard);

/// Like `oust`, for a shard that may be uneven. `holder` erases its ousted copy as it joins.
void admit_empty(protocol::Shard& shard, protocol::ServerId leaver, protocol::ServerId holder,
                 protocol::Epoch epoch);

/// Takes all that the server held off the record. If it is a member, it stays one from `epoch` on.
void empty_copy(protocol::Shard& shard, protocol::ServerId server, protocol::Epoch epoch);

/// The same for a copy that has been in doubt throughout the shard's epoch. Nothing was saved in
/// that if it is a member, so its new span includes it, and it can vouch for the other members.
void empty_doubted_copy(protocol::Shard& shard, protocol::ServerId server, protocol::Epoch epoch);

/// Starts a planned move. The leaver goes in the middle of the three members, which is how any
/// coordinator knows whom to drop, and the newcomer on the side that it is to end up on.
/// With `spares_leaver` it pulls from the member that stays, so that no one server paces a drain.
void begin_move(protocol::Shard& shard, protocol::ServerId from, protocol::ServerId to,
                protocol::Epoch epoch, bool spares_leaver);

}  // namespace farheap::coordinator

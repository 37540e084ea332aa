// The decisions on which the safety of replication and of atomic groups turns.
//
// They have a source file to themselves so that a test program can link wrong ones in their place,
// to prove that its checker notices. The library has no switch that weakens them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/data_messages.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::protocol {

/// How much of a stream is saved, given how much each of its members has acknowledged.
std::uint64_t saved_prefix(std::span<const std::uint64_t> acknowledged);

/// The members that may answer reads, the preferred first. Clients and servers both obey it.
std::vector<ServerId> readable_members(const Shard& shard);

/// Whether a new owner must rewrite an object in a tail, given the highest watermark of any member.
bool needs_levelling(Version object, Version saved);

/// Whether a group's objects go behind a journal. Even one must, to follow the groups that it read.
bool needs_journal(std::size_t changed_objects);

}  // namespace farheap::protocol

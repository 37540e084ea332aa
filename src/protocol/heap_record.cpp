#include "protocol/heap_record.hpp"

#include <algorithm>
#include <limits>

namespace farheap::protocol {
namespace {

template <class Entry>
const Entry* find_server(const std::vector<Entry>& entries, ServerId server) {
  const auto found = std::ranges::find(entries, server, &Entry::server);
  return found == entries.end() ? nullptr : &*found;
}

struct WireCopy {
  ServerId server = 0;
  Epoch since = 0;
  Epoch until = 0;
  FARHEAP_FIELDS(server, since, until)
};

/// In the entry for a phase, `since` has a tag above this bit and a version's owner epoch below.
constexpr int kTagShift = 62;
constexpr Epoch kOwnerEpochMask = (Epoch{1} << kTagShift) - 1;
constexpr Epoch kSpanTag = 0;
constexpr Epoch kSetAsideTag = 1;
constexpr Epoch kRolledBackTag = 2;

/// The version is the cutoff. A phase with none has one that no owner reaches, whose number tells
/// it from the others with its tag.
constexpr Epoch kBeyondEveryOwner = Epoch{1} << 61;
constexpr Version kNoCutoff{kBeyondEveryOwner, 0};
constexpr Version kReleasedMark{kBeyondEveryOwner, 1};
constexpr Version kReturnedMark{kBeyondEveryOwner, 2};

WireCopy encode_phase(const OustedCopy& copy) {
  Version version = copy.cutoff.value_or(kNoCutoff);
  if (copy.phase == CopyPhase::kReleased) version = kReleasedMark;
  if (copy.phase == CopyPhase::kReturned) version = kReturnedMark;
  const Epoch tag = is_set_aside(copy.phase) ? kSetAsideTag : kRolledBackTag;
  return {copy.server, (tag << kTagShift) | (version.owner_epoch & kOwnerEpochMask),
          version.number};
}

bool decode_phase(Epoch tag, Version version, OustedCopy& copy) {
  if (tag == kRolledBackTag) {
    copy.phase = version == kReturnedMark ? CopyPhase::kReturned : CopyPhase::kRolledBack;
    // Release 0.6 can leave a released copy's mark here, which is as good as no cutoff.
    if (version != kReturnedMark && version != kNoCutoff) copy.cutoff = version;
    return true;
  }
  if (version < kNoCutoff) {
    copy.phase = CopyPhase::kRollingBack;
    copy.cutoff = version;
    return true;
  }
  copy.phase = version == kReleasedMark ? CopyPhase::kReleased : CopyPhase::kRecalled;
  return version == kReleasedMark || version == kNoCutoff;
}

}  // namespace

void OustedCopies::put_to(WireWriter& out) const {
  std::vector<WireCopy> entries;
  for (const OustedCopy& copy : *this) {
    entries.push_back({copy.server, copy.since, copy.until});
    if (copy.phase != CopyPhase::kOusted) entries.push_back(encode_phase(copy));
  }
  out.put(entries);
}

bool OustedCopies::get_from(WireReader& in) {
  std::vector<WireCopy> entries;
  if (!in.get(entries)) return false;
  clear();
  for (const WireCopy& entry : entries) {
    const Epoch tag = entry.since >> kTagShift;
    if (tag == kSpanTag) {
      push_back({entry.server, entry.since, entry.until});
      continue;
    }
    if (tag > kRolledBackTag || empty() || back().server != entry.server ||
        back().phase != CopyPhase::kOusted ||
        !decode_phase(tag, {entry.since & kOwnerEpochMask, entry.until}, back())) {
      return false;
    }
  }
  return true;
}

const Member* Shard::find_member(ServerId server) const { return find_server(members, server); }

const OustedCopy* Shard::find_ousted(ServerId server) const { return find_server(ousted, server); }

bool Shard::holds(ServerId server) const {
  return find_member(server) != nullptr || find_ousted(server) != nullptr;
}

bool Shard::is_set_aside(ServerId server) const {
  return std::ranges::any_of(ousted, [&](const OustedCopy& copy) {
    return copy.server == server && protocol::is_set_aside(copy.phase);
  });
}

CopyPhase Shard::phase_of(ServerId server) const {
  if (const Member* member = find_member(server))
    return member->complete() ? CopyPhase::kComplete : CopyPhase::kFilling;
  CopyPhase phase = CopyPhase::kAbsent;
  for (const OustedCopy& copy : ousted) {
    if (copy.server == server && !protocol::is_set_aside(phase)) phase = copy.phase;
  }
  return phase;
}

// A member's own earlier span is in the same memory, and so is levelled with the rest.
bool Shard::may_hold_unsaved(const OustedCopy& copy, Epoch saved_below_epoch) const {
  return copy.phase == CopyPhase::kOusted && copy.until > saved_below_epoch &&
         find_member(copy.server) == nullptr;
}

bool Shard::has_earliest_writes() const {
  return std::ranges::any_of(members, &Member::complete) ||
         std::ranges::count(ousted, Epoch{0}, &OustedCopy::since) > 0;
}

bool Shard::pulls_from_ousted() const {
  return std::ranges::any_of(members, [&](const Member& member) {
    const Member* source = find_member(member.source);
    return member.source != 0 && (source == nullptr || !source->complete());
  });
}

bool Shard::settled() const {
  return ousted.empty() && std::ranges::all_of(members, &Member::complete);
}

bool Shard::may_have_stale_copy() const {
  const auto complete = std::ranges::count_if(members, &Member::complete);
  // A pull from an ousted copy would have changed the epoch.
  const auto joined_earlier = [this](const Member& member) {
    return !member.complete() && member.since != epoch;
  };
  return !ousted.empty() || complete == 0 ||
         (complete == 1 && std::ranges::any_of(members, joined_earlier));
}

Epoch Shard::reach(Epoch since, const ServerTest& usable) const {
  for (bool extended = true; extended && since > 0;) {
    extended = false;
    for (const OustedCopy& copy : ousted) {
      if (copy.since < since && copy.until >= since && usable(copy.server)) {
        since = copy.since;
        extended = true;
      }
    }
  }
  return since;
}

Epoch Shard::reach_with_source(const Member& member) const {
  const Member* peer = find_member(member.source);
  if (peer != nullptr && peer->complete()) return 0;
  return reach(member.since,
               [&](ServerId id) { return id == member.source || id == member.server; });
}

bool Shard::source_completes(const Member& member) const {
  return !lost && !member.complete() && member.source != 0 && reach_with_source(member) == 0;
}

Epoch earliest_held(const Shard& shard, ServerId id) {
  const Member* member = shard.find_member(id);
  Epoch since = member != nullptr ? member->since : std::numeric_limits<Epoch>::max();
  for (const OustedCopy& copy : shard.ousted) {
    if (copy.server == id) since = std::min(since, copy.since);
  }
  return since;
}

const std::string* HeapRecord::address_of(ServerId server) const {
  const ServerAddress* entry = find_server(servers, server);
  return entry == nullptr ? nullptr : &entry->address;
}

Lineage lineage_of(Epoch epoch, RecordId id, const HeapRecord& held) {
  if (epoch >= held.epoch) {
    return epoch == held.epoch && id == held.id ? Lineage::kSame : Lineage::kFork;
  }
  const Epoch steps_back = held.epoch - epoch - 1;
  const bool related = steps_back >= held.ancestors.size() || held.ancestors[steps_back] == id;
  return related ? Lineage::kAncestor : Lineage::kFork;
}

Lineage lineage_of(const HeapRecord& offered, const HeapRecord& held) {
  if (offered.epoch <= held.epoch) {
    return lineage_of(offered.epoch, offered.id, held);
  }
  const bool descends = lineage_of(held.epoch, held.id, offered) == Lineage::kAncestor;
  // Where the ancestry cannot say, a record that goes back to an earlier owner is no successor.
  const bool goes_back =
      !offered.removed && !lists_ancestor(offered, held) && offered.owner_epoch < held.owner_epoch;
  return descends && !goes_back ? Lineage::kDescendant : Lineage::kFork;
}

bool lists_ancestor(const HeapRecord& record, const HeapRecord& earlier) {
  return std::ranges::count(record.ancestors, earlier.id) > 0;
}

}  // namespace farheap::protocol

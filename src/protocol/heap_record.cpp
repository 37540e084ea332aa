#include "protocol/heap_record.hpp"

#include <algorithm>

namespace farheap::protocol {
namespace {

template <class Entry>
const Entry* find_server(const std::vector<Entry>& entries, ServerId server) {
  const auto found = std::ranges::find(entries, server, &Entry::server);
  return found == entries.end() ? nullptr : &*found;
}

}  // namespace

const Member* Shard::find_member(ServerId server) const { return find_server(members, server); }

const OustedCopy* Shard::find_ousted(ServerId server) const { return find_server(ousted, server); }

bool Shard::holds(ServerId server) const {
  return find_member(server) != nullptr || find_ousted(server) != nullptr;
}

bool Shard::settled() const {
  return ousted.empty() && std::ranges::all_of(members, &Member::complete);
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
  return descends ? Lineage::kDescendant : Lineage::kFork;
}

}  // namespace farheap::protocol

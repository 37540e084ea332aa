// Makes the catalog of a heap with lost shards whole, for its export, from mirrors and spare
// copies.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/heap_session.hpp"
#include "runtime/formats/inherited_losses.hpp"

namespace farheap::runtime {

/// By key. An erasure has no value.
using RecordsByKey = std::map<std::string, std::optional<std::string>, std::less<>>;
using RecordsByContainer = std::map<protocol::ContainerId, RecordsByKey>;

/// `records` has what the sound shards hold of the settings, roots, spare copies and mirrors. This
/// adds those of the lost shards, and the loss itself. Throws `DataLost` if they cannot be told.
void restore_lost_records(RecordsByContainer& records, InheritedLoss loss,
                          const client::Succession& succession);

}  // namespace farheap::runtime

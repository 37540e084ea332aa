// Looks inside a heap without the program's types, and without taking it from its owner.
//
// It sees one instant, as a restart would: what the pool has saved, with an unfinished group
// finished. It writes nothing. It holds a snapshot while it lives, so keep it briefly. Any call may
// throw `client::SnapshotLost`, which `runtime::outlast_lost_snapshots` takes care of.
// For one thread.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "inspect/heap_records.hpp"
#include "inspect/stored_container.hpp"
#include "inspect/value_json.hpp"

namespace farheap::inspect {

struct RootSummary {
  std::string name;
  RootKind kind = RootKind::kCustom;
  std::string type;
  /// Empty if the root may lack what was lost before an import.
  std::optional<Size> size;
};

struct Key {
  /// An index, a key as `parse_key` takes it, or a key's stored bytes in hexadecimal.
  std::string text;
  bool is_hex = false;
};

struct Lookup {
  /// Of the value.
  std::string type;
  /// Empty if there is none. A set's key has `true`.
  std::optional<Json> value;
};

class Inspector {
 public:
  /// The options' key must be that of the heap's tenant. Throws `DataLost` if a shard is lost.
  Inspector(const protocol::FindHeap& heap, const HeapOptions& options) : records_(heap, options) {}

  /// In the order of their names.
  std::vector<RootSummary> roots();
  /// All that pointers can name, with the roots that are objects. Empty as a root's size is.
  std::optional<Size> objects();

  // These throw `NotFound` if there is no such root, and `InvalidArgument` if the request does not
  // suit it, or if they cannot tell that a key is absent.
  /// A root that is an object takes no key.
  Lookup get(const std::string& root, const std::optional<Key>& key);
  /// Reads an object as a type that the root's pointers lead to. `type` may be empty if there is
  /// only one.
  Lookup get_object(const std::string& root, ObjectId id, const std::string& type);

 private:
  struct Root {
    std::uint64_t id = 0;
    RootShape shape;
  };

  Root read_root(std::string_view record);
  Root find_root(const std::string& name);
  std::optional<Size> size_of(const Root& root);
  std::optional<std::string> find_entry(const Root& root, const Key& key);

  HeapRecords records_;
};

}  // namespace farheap::inspect

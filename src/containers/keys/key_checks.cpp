#include "farheap/detail/key_checks.hpp"

#include <fmt/core.h>

#include <optional>
#include <string>

#include "containers/cache/cache_entry.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/tree/node.hpp"
#include "farheap/detail/keyed_lists.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

// No other program ever sees a temporary.
void check_keys_once(const ObjectSpace& space, FunctionRef<void()> check) {
  runtime::Space& keys = unwrap(space);
  if (keys.is_flushed()) keys.heap().catalog().key_stamps().check_once(keys.id(), check);
}

void require_order(const Node& node, const detail::TreeShape& shape) {
  // An inner node's first key means nothing, and a leaf's may be its lower bound.
  std::optional<std::string_view> last = node.low();
  bool is_ordered = true;
  const auto visit = [&](std::string_view key, bool may_equal_last) {
    if (last) is_ordered &= may_equal_last ? !shape.is_less(key, *last) : shape.is_less(*last, key);
    last = key;
  };
  for (std::size_t i = node.level() == 0 ? 0 : 1; i < node.count(); ++i) visit(node.key(i), i == 0);
  if (const auto high = node.high()) visit(*high, /*may_equal_last=*/false);
  if (is_ordered) return;
  throw TypeMismatch(
      "an ordered map's keys were stored in another order than this program's operator< gives; "
      "keep "
      "the old key type under a new name, and convert the root with farheap::migrate_root");
}

// A crash in a clear leaves nodes that belong to no tree.
bool may_have_root_node(const ObjectSpace& space) try {
  return static_cast<bool>(space.read(bytes_of(kRootNode)));
} catch (const DataLost&) {
  return true;
}

// The keys that the program gave are those behind the prefix.
void require_same_bytes(const ObjectSpace& space, std::string_view prefix, detail::KeepsBytes keeps,
                        std::string_view advice) {
  check_keys_once(space, [&] {
    for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) {
      if (!scan.key().starts_with(prefix) || keeps(scan.key().substr(prefix.size()))) continue;
      throw TypeMismatch(
          fmt::format("this program encodes a root's keys otherwise than they were stored, and "
                      "would miss them; "
                      "restore their Codec or comparison, or {}",
                      advice));
    }
  });
}

}  // namespace
}  // namespace farheap::containers

namespace farheap::detail {

bool had_program_in_keys(const ObjectSpace& space) {
  const runtime::Space& keys = unwrap(space);
  return keys.is_flushed() && keys.heap().catalog().key_stamps().may_have(keys.id());
}

void note_no_program_in_keys(const ObjectSpace& space) {
  unwrap(space).heap().catalog().key_stamps().erase_if_all_checked(unwrap(space).id());
}

void check_tree_order(const ObjectSpace& space, const TreeShape& shape) {
  using namespace containers;  // NOLINT(google-build-using-namespace)
  check_keys_once(space, [&] {
    if (!may_have_root_node(space)) return;
    for (ObjectScan scan = space.scan(); scan.next();) {
      if (scan.key().size() == sizeof(NodeId)) require_order(Node(scan.value(), shape), shape);
    }
  });
}

void check_map_keys(const ObjectSpace& space, KeepsBytes keeps) {
  containers::require_same_bytes(space, "", keeps, "copy the entries with farheap::migrate_root");
}

void check_list_keys(const ObjectSpace& space, KeepsBytes keeps) {
  containers::require_same_bytes(space, KeyedLists::kHeadPrefix, keeps,
                                 "copy the lists with farheap::migrate_root");
}

void check_cache_keys(const ObjectSpace& space, KeepsBytes keeps) {
  containers::require_same_bytes(space, containers::EntryKey::kPrefix, keeps, "remove the cache");
}

}  // namespace farheap::detail

// Stores a stream of rows as full row groups under consecutive keys.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "agents/row_group.hpp"
#include "frame/query/bounds.hpp"
#include "frame/query/pool_allowance.hpp"
#include "frame/query/source.hpp"

namespace farheap::frame {

struct PackedGroup : agents::EncodedGroup {
  /// One for each column. A partition's groups have none.
  std::vector<Bounds> bounds;
};

/// Rows that a thread has encoded ahead of their turn to be written, if they fill a group.
struct PackedRows {
  std::vector<PackedGroup> groups;
  agents::Columns loose;
};

/// Rows [begin, end), however few.
std::vector<PackedGroup> pack_groups(agents::Rows rows, std::size_t begin, std::size_t end,
                                     agents::GroupEncoder& encoder);
PackedRows pack_rows(agents::Rows rows, agents::GroupEncoder& encoder);
inline PackedRows pack_rows(const agents::Columns& rows, agents::GroupEncoder& encoder) {
  return pack_rows(agents::borrow(rows), encoder);
}

/// Not thread-safe. It writes with `put_first`, so a later write may refer to its groups.
class GroupWriter {
 public:
  /// It is told of each group: what is stored up to it, and its bounds.
  using BeforePut = std::function<void(const Extent&, std::span<const Bounds>)>;

  /// Continues `stored`. The allowance may be null.
  GroupWriter(ObjectSpace space, const agents::Types& types, Extent stored,
              std::shared_ptr<PoolAllowance> allowance, BeforePut before_put = {});

  /// Stores rows once this many bytes of them wait, even if they fill no group.
  void limit_waiting_bytes(std::size_t bytes) { most_waiting_bytes_ = bytes; }

  void add(agents::Rows rows);
  void add_picked(agents::Rows rows, agents::Indices picked);
  void add(PackedRows rows);
  /// Stores every row but those of the last group, which it returns. That may have no rows.
  PackedGroup finish();
  void put(PackedGroup group);

  const ObjectSpace& space() const { return space_; }
  const Extent& stored() const { return stored_; }

 private:
  PackedGroup encode_next(agents::Rows rows, std::size_t begin, std::size_t end);
  /// Stores a row that fills a group by itself, without copying it first.
  bool put_if_long(agents::Rows rows, std::size_t row);
  void put_full_groups();
  void release_spare_text();

  ObjectSpace space_;
  Extent stored_;
  std::shared_ptr<PoolAllowance> allowance_;
  BeforePut before_put_;
  agents::GroupEncoder encoder_;
  agents::Columns pending_;
  std::size_t most_waiting_bytes_ = agents::kMaxDecodedBytes;
};

}  // namespace farheap::frame

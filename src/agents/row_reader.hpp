// Turns objects into blocks of rows, whose columns are decoded only when they are asked for.
//
// A block may borrow the object that it came from. An object that does not match the layout makes
// a call throw `InvalidArgument`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "agents/packed_ints.hpp"
#include "agents/plan.hpp"
#include "agents/stored_value.hpp"
#include "farheap/object_space.hpp"

namespace farheap::agents {

/// A block of a map's entries ends when it has reached either.
inline constexpr std::size_t kEntryBlockRows = 256;
inline constexpr std::size_t kEntryBlockBytes = std::size_t{64} << 10;

class RowReader {
 public:
  RowReader() = default;
  RowReader(const RowReader&) = delete;
  RowReader& operator=(const RowReader&) = delete;
  virtual ~RowReader() = default;

  /// Returns whether a block is now ready. A map's entries are saved up until they fill one.
  virtual bool feed(std::string_view key, std::string_view value) = 0;
  /// The same on a server. This and `load` may throw `CorruptValue`.
  virtual bool feed_stored(std::string_view key, StoredValue& value) {
    return feed(key, value.whole());
  }
  /// Queues what it will probably read of an object that it is soon to be fed.
  virtual void prefetch(StoredValue& value, PrefetchQueue& queue) const {
    value.prefetch({0, kMaxChunkBytes}, queue);
  }
  /// Makes a block of whatever has been saved up, and returns whether there was any.
  virtual bool drain() { return false; }

  virtual std::size_t rows() const = 0;
  /// The most text that one of the block's columns holds. In a row group, all do together.
  virtual std::size_t text_bytes() const = 0;
  virtual std::uint64_t first_row() const = 0;
  /// Replaces `out`, which has the column's type.
  virtual void load(std::size_t column, Selection selection, Column& out) const = 0;
};

/// The plan must be valid, and outlive the reader.
std::unique_ptr<RowReader> make_reader(const Plan& plan);

}  // namespace farheap::agents

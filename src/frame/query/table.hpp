// How a dataframe lies in its container. docs/internals/dataframe-format.md describes the objects.
//
// The header is the one object that changes, and it alone says which rows exist. Row groups and
// index pages are saved before any header that counts them, so a crash at any instant leaves the
// frame as it was after some append. The newest rows live in the header until they fill a group.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "frame/query/index_page.hpp"
#include "frame/query/source.hpp"

namespace farheap::frame {

inline constexpr std::string_view kHeaderKey = "h";
/// While a long append runs, this object says how far its groups may reach.
inline constexpr std::string_view kReservationKey = "r";
inline constexpr std::size_t kMaxColumns = 2048;

/// The tail's groups follow it in the same object, each as a string. A string of 8 bytes among them
/// is no group, but `stored.long_rows`. An empty one is followed by `dropped`.
struct Header {
  /// The rows in groups of their own. All but its bytes count those that were dropped.
  Extent stored;
  std::uint64_t tail_rows = 0;
  std::uint64_t tail_decoded_bytes = 0;
  std::vector<std::string> names;
  std::vector<std::uint8_t> type_codes;
  FARHEAP_FIELDS(stored, tail_rows, tail_decoded_bytes, names, type_codes)
  Dropped dropped;

  Schema schema() const;
  void set_schema(const Schema& schema);
  agents::Types types() const { return agents::types_of(schema()); }
};

/// Leaves the tail in `input`.
Header parse_header(protocol::WireReader& input);
/// All that comes before the tail.
std::string encode_header(const Header& header);
/// A frame with no header has no columns.
Schema read_schema(const ObjectSpace& space);
Source snapshot_table(const ObjectSpace& space, Header* header = nullptr);

std::uint64_t first_index_page(const Dropped& dropped);
/// The parts of a frame or a vector that hold these ascending rows, each once.
std::vector<std::uint64_t> parts_holding(const Source& source, std::span<const std::uint64_t> rows);

/// Throws `InvalidArgument` unless there are columns, not too many, and with distinct names
/// and valid types.
void check_schema(const Schema& schema);
std::string describe(const Schema& schema);

}  // namespace farheap::frame

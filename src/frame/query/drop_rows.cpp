// Dropping a frame's oldest rows. As with an append, the new header does it in one step.
//
// Groups never change, so the rest of one that is cut is copied under other keys first.
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "agents/row_group.hpp"
#include "base/default_floats.hpp"
#include "containers/common/strays.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/pushdown.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/unpaid_records.hpp"

namespace farheap::frame {
namespace {

void free_what_was_dropped(const ObjectSpace& space, const Header& header) {
  const Dropped& dropped = header.dropped;
  if (dropped.rows == 0) return;
  const std::uint64_t groups = header.stored.objects;
  const std::uint64_t pages = (groups + kPageGroups - 1) / kPageGroups - first_index_page(dropped);
  const std::uint64_t copies = dropped.copy_starts.size();
  containers::free_strays(
      space, 1 + pages + copies + groups - dropped.groups, [&](std::string_view key) {
        if (const auto number = protocol::decode<std::uint64_t>(key)) {
          return *number < Dropped::kLeastCopyKey ? *number >= dropped.groups
                                                  : *number - dropped.first_copy_key() < copies;
        }
        return protocol::decode<std::uint64_t>(key.substr(1)).value_or(UINT64_MAX) >=
               first_index_page(dropped);
      });
}

// It leaves out the rows that are too long for a server to read, which would have to be fetched.
std::uint64_t text_bytes_unfetched(const View& view, std::size_t column) {
  Job job = view.start();
  const Expr length = col(job.schema[column].name).length().fill_null(0);
  job.plan.outputs = {Binder(job.schema, job.plan).bind(length)};
  job.schema = {{"bytes", ColumnType::kInt64}};
  job.resources.placement = Placement::kServers;
  std::uint64_t bytes = 0;
  const auto add_resident = [&](std::string_view /*key*/, std::string_view group) {
    agents::Columns text = agents::empty_columns({ColumnType::kString});
    const std::string alone =
        agents::RowGroup(group).project(std::array{static_cast<std::uint32_t>(column)});
    agents::RowGroup(alone).append_to(text);
    bytes += text[0].chars.size();
  };
  const auto add_lengths = [&](agents::Piece& piece) {
    agents::Columns lengths = agents::empty_columns({ColumnType::kInt64});
    agents::RowGroup(piece.group).append_to(lengths);
    for (const std::int64_t each : lengths[0].ints) bytes += static_cast<std::uint64_t>(each);
  };
  Pushdown servers(job, Pushdown::Replies::kStreamed, job.resources.memory_bytes);
  for (auto parts = servers.claim_parts(); !parts.empty(); parts = servers.claim_parts())
    servers.run(job.plan, parts, {add_resident, add_lengths, add_resident});
  return bytes;
}

// The servers add it up. Too little is safe, since it only leaves a bound too high.
std::uint64_t text_bytes_in(Source first_groups, const QueryOptions& options) try {
  const View view{.snapshot = [&] { return first_groups; }, .options = options};
  std::uint64_t bytes = 0;
  for (std::size_t column = 0; column < first_groups.schema.size(); ++column) {
    const Field& field = first_groups.schema[column];
    if (field.type != ColumnType::kString || first_groups.parts() == 0) continue;
    if (first_groups.extent.long_rows.bytes > 0) {
      bytes += text_bytes_unfetched(view, column);
      continue;
    }
    const Batch total = aggregate(view, {{"bytes", col(field.name).length().sum()}});
    bytes += static_cast<std::uint64_t>(total.columns[0].ints[0]);
  }
  return bytes;
} catch (const DataLost&) {
  return 0;
}

class Cut {
 public:
  Cut(Source now, Header header, std::uint64_t row, const QueryOptions& options)
      : now_(std::move(now)), header_(std::move(header)), row_(row) {
    header_.dropped = {.rows = row, .groups = header_.stored.objects};
    row < header_.stored.rows ? cut_groups(options) : cut_tail();
  }

  const Dropped& dropped() const { return header_.dropped; }

  void store(bool is_paid, const QueryStop& stop) const {
    runtime::Space& space = unwrap(now_.space);
    for (std::uint64_t number = dropped().first_copy_key(); const std::string& copy : copies_) {
      const std::string key = protocol::encode(number++);
      runtime::require_sound_shard(space, key, "no row was dropped, since some of the rest");
      is_paid ? now_.space.put_first(key, copy, Access::kOnce)
              : runtime::put_first_unpaid(space, key, copy);
    }
    std::string bytes = encode_header(header_);
    for (const std::string& group : tail_) bytes += protocol::encode(group);
    if (is_paid) return put_header(now_.space, bytes, stop);
    WritePin pin = now_.space.write(kHeaderKey);
    stop.check();
    space.resize(pin, bytes.size(), bytes, /*unpaid=*/true);
  }

 private:
  // Adds what is left of the group to `kept`, and returns the decoded size of what is not.
  std::uint64_t trim(std::string_view stored, std::vector<std::string>& kept) const {
    const agents::RowGroup group(stored);
    if (group.first_row() >= row_) {
      kept.emplace_back(stored);
      return 0;
    }
    agents::Columns columns = agents::empty_columns(header_.types());
    group.append_to(columns);
    const std::vector<const Column*> rows = agents::borrow(columns);
    const std::size_t gone = std::min<std::uint64_t>(row_ - group.first_row(), group.rows());
    std::uint64_t next_row = row_;
    for (agents::EncodedGroup& rest :
         agents::GroupEncoder(group.rows()).encode_range(rows, gone, group.rows())) {
      agents::set_first_row(rest.bytes, next_row);
      next_row += rest.rows;
      kept.push_back(std::move(rest.bytes));
    }
    return agents::decoded_bytes(rows, 0, gone);
  }

  void cut_groups(const QueryOptions& options) {
    tail_ = now_.tail;
    const std::uint64_t part = parts_holding(now_, std::array{row_}).front();
    // Earlier copies are all replaced.
    const std::uint64_t old_copies = now_.dropped.copy_starts.size();
    std::vector<std::uint64_t> parts{part};
    while (parts.back() + 1 < old_copies) parts.push_back(parts.back() + 1);
    header_.dropped.groups = now_.dropped.groups + parts.back() + 1 - old_copies;

    Source whole = now_;
    whole.tail.clear();
    whole.extent.objects = part;
    now_.read(parts, [&](std::string_view /*key*/, std::string_view group) {
      if (copies_.empty())
        whole.extent.rows = agents::RowGroup(group).first_row() - now_.dropped.rows;
      header_.stored.decoded_bytes -= trim(group, copies_);
    });
    header_.stored.decoded_bytes -=
        whole.extent.rows * agents::kCellBytes * now_.schema.size() + text_bytes_in(whole, options);
    // What was left out must not add up over many drops.
    if (const std::uint64_t longest = header_.stored.long_rows.bytes; longest > 0) {
      const std::uint64_t groups = header_.stored.objects - header_.dropped.groups + copies_.size();
      header_.stored.decoded_bytes = std::min(header_.stored.decoded_bytes, groups * longest);
    }
    for (const std::string& copy : copies_) {
      header_.dropped.copy_starts.push_back(agents::RowGroup(copy).first_row());
    }
  }

  void cut_tail() {
    for (const std::string& group : now_.tail) header_.tail_decoded_bytes -= trim(group, tail_);
    header_.tail_rows -= row_ - header_.stored.rows;
    header_.stored = {.objects = header_.stored.objects, .rows = row_};
  }

  Source now_;
  Header header_;
  std::uint64_t row_;
  std::vector<std::string> copies_;
  std::vector<std::string> tail_;
};

}  // namespace

void drop_rows_before(const ObjectSpace& space, std::uint64_t row, const QueryOptions& options) {
  const DefaultFloats floats;
  const std::shared_ptr<FrameState> state = FrameState::for_writer(space);
  const FrameState::Turn turn(*state);
  Header header;
  Source now = snapshot_table(space, &header);
  now.row_hold.reset();  // The turn keeps the rows.
  const std::uint64_t end = now.dropped.rows + now.extent.rows;
  if (row > end) {
    throw InvalidArgument(
        fmt::format("cannot drop the rows before {}: the frame has had only {}", row, end));
  }
  if (!state->swept) erase_lost_append(space, header.stored);
  state->swept = true;
  if (!state->swept_dropped) free_what_was_dropped(space, header);
  state->swept_dropped = true;
  const bool is_all_freed = state->free_unkept_rows();
  if (row <= now.dropped.rows) return;

  const Cut cut(std::move(now), header, row, options);
  if (unwrap(space).is_flushed()) unwrap(space).heap().catalog().allow_format_5_records();
  bool is_stored = false;
  try {
    cut.store(/*is_paid=*/true, options.stop);
    is_stored = true;
  } catch (const PoolFull&) {
    if (!is_all_freed) throw;
  }
  // This is how a full pool gets room, so a frame may owe it for one group at a time.
  if (!is_stored) {
    unwrap(space).save_all();
    cut.store(/*is_paid=*/false, options.stop);
  }
  state->note_drop(header.dropped, cut.dropped());
  state->free_unkept_rows();
}

}  // namespace farheap::frame

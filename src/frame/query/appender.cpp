#include "frame/query/appender.hpp"

#include <fmt/format.h>

#include <functional>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/codec.hpp"
#include "frame/query/row_scan.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/mirrors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/headroom.hpp"

namespace farheap::frame {

namespace {

using agents::Columns;

constexpr std::uint64_t kReserveGroups = 64;
constexpr std::size_t kMaxHeaderBytes = 2 * kMaxChunkBytes;
constexpr std::size_t kMaxTailAppendRows = 256;

/// For a header that is about to change. `header_bytes` gives its new size from its old.
runtime::Mirrors::Payment pay_for_mirrors(const ObjectSpace& frame,
                                          FunctionRef<std::size_t(std::size_t)> header_bytes) {
  runtime::Space& space = unwrap(frame);
  return space.heap().catalog().mirrors().pay(space, kHeaderKey, header_bytes);
}

/// Adds a group to the tail, and returns the bytes that go after the rest of it.
std::string extend_tail(Header& header, agents::EncodedGroup& group) {
  if (group.rows == 0) return {};
  agents::set_first_row(group.bytes, header.stored.rows + header.tail_rows);
  header.tail_rows += group.rows;
  header.tail_decoded_bytes += group.decoded_bytes;
  return protocol::encode(group.bytes);
}

void erase_uncounted_groups(const ObjectSpace& space, const Extent& stored, std::uint64_t end) {
  for (std::uint64_t group = stored.objects; group < end; ++group) {
    space.erase(stored.key(group));
    if (group % kPageGroups == 0) space.erase(index_page_key(group / kPageGroups));
  }
  space.erase_last(kReservationKey);
}

}  // namespace

void put_header(const ObjectSpace& frame, std::string_view bytes, const QueryStop& stop) {
  const auto payment = pay_for_mirrors(frame, [&](std::size_t) { return bytes.size(); });
  for (runtime::Headroom headroom(unwrap(frame), kHeaderKey, bytes.size());; headroom.wait()) {
    WritePin pin = frame.write(kHeaderKey);
    stop.check();
    if (unwrap(frame).try_resize(pin, headroom, bytes)) return;
  }
}

void erase_lost_append(const ObjectSpace& space, const Extent& stored) {
  ReadPin pin;
  try {
    pin = space.read(kReservationKey);
  } catch (const DataLost&) {
    // An imported heap may lack it. No header counts those groups, so they only take up room.
    const runtime::Space& frame = unwrap(space);
    if (runtime::is_in_lost_shard(frame, kReservationKey) ||
        !runtime::may_be_lost(frame, kReservationKey))
      throw;
  }
  if (!pin) return;
  const auto reserved = Stored<std::uint64_t>::load(pin.bytes());
  pin.reset();
  erase_uncounted_groups(space, stored, reserved);
}

void erase_lost_append_on_opening(const ObjectSpace& space) try {
  if (!unwrap(space).is_flushed() || FrameState::for_reader(space)->has_had_handle.exchange(true))
    return;
  const runtime::ErrorsUnheard by_the_caller;
  if (!space.read(kReservationKey)) return;
  const std::shared_ptr<FrameState> state = FrameState::for_writer(space);
  const FrameState::Turn turn(*state);
  Header header;
  snapshot_table(space, &header);
  erase_lost_append(space, header.stored);
  state->swept = true;
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the frame's rows can still be read.
}

Appender::Appender(const ObjectSpace& space, const Schema& schema, const Resources& query)
    : space_(space), stop_(query.stop), state_(FrameState::for_writer(space)), turn_(*state_) {
  check_schema(schema);
  state_->free_unkept_rows();
  const Source now = snapshot_table(space_, &header_);
  if (now.schema.empty()) {
    header_.set_schema(schema);
  } else if (now.schema != schema) {
    throw TypeMismatch(
        fmt::format("the frame's columns are {}, not {}", describe(now.schema), describe(schema)));
  }
  const std::uint64_t groups = header_.stored.objects;
  if (!std::exchange(state_->swept, false)) erase_lost_append(space_, header_.stored);
  page_number_ = groups / kPageGroups;
  page_ = IndexPage::read(space_, page_number_, groups, schema.size());
  writer_.emplace(space_, agents::types_of(schema), header_.stored, query.pool,
                  std::bind_front(&Appender::before_put, this));
  Columns tail = agents::empty_columns(agents::types_of(schema));
  for (const std::string& group : now.tail) agents::RowGroup(group).append_to(tail);
  add(tail);
}

Appender::~Appender() {
  if (committed_) return;
  try {
    const runtime::ErrorsUnheard by_the_caller;
    erase_uncounted_groups(space_, header_.stored, writer_->stored().objects);
    state_->swept = true;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // No header counts them, so they can wait for the next append.
  }
}

void Appender::before_put(const Extent& stored, std::span<const Bounds> bounds) {
  pause_point("frame.storing_group");
  stop_.check();
  const std::uint64_t written = stored.objects - header_.stored.objects;
  if (written > 0 && stored.objects + kReserveGroups > reserved_groups_) {
    reserved_groups_ = stored.objects + 2 * kReserveGroups + written / 4;
    space_.put_first(kReservationKey, protocol::encode(reserved_groups_));
  }
  if (page_.starts().size() == kPageGroups) {
    put_index_page();
    page_ = IndexPage(bounds.size());
    ++page_number_;
  }
  page_.add_group(stored.rows, bounds);
}

void Appender::put_index_page() { space_.put_first(index_page_key(page_number_), page_.encode()); }

void Appender::add(const Columns& rows) {
  const std::scoped_lock lock(writing_);
  writer_->add(agents::borrow(rows));
}

void Appender::add(PackedRows rows) {
  const std::scoped_lock lock(writing_);
  writer_->add(std::move(rows));
}

void Appender::add(const Job& job) {
  std::vector<agents::GroupEncoder> encoders(job.resources.threads);
  scan_rows(job, [&](unsigned thread, const Columns& rows) -> Delivery {
    return [this, packed = pack_rows(rows, encoders[thread])]() mutable { add(std::move(packed)); };
  });
}

// The new groups hold the old tail too, and every query would need them.
void Appender::require_sound_shards() const {
  const runtime::Space& space = unwrap(space_);
  if (!space.is_flushed() || !space.heap().lost_shards().any()) return;
  constexpr std::string_view kRefusal = "nothing was appended to the frame, since some of its rows";
  for (std::uint64_t group = header_.stored.objects; group < writer_->stored().objects; ++group) {
    runtime::require_sound_shard(space, header_.stored.key(group), kRefusal);
    runtime::require_sound_shard(space, index_page_key(group / kPageGroups), kRefusal);
  }
}

void Appender::commit() {
  PackedGroup last = writer_->finish();
  if (last.bytes.size() > kMaxChunkBytes) writer_->put(std::exchange(last, {}));
  if (writer_->stored().objects > header_.stored.objects) put_index_page();
  require_sound_shards();
  stop_.check();

  Header header{.stored = writer_->stored(),
                .names = header_.names,
                .type_codes = header_.type_codes,
                .dropped = header_.dropped};
  const std::string tail = extend_tail(header, last);
  put_header(space_, encode_header(header) + tail, stop_);
  committed_ = state_->swept = true;
  if (reserved_groups_ == 0) return;
  try {
    const runtime::ErrorsUnheard by_the_caller;
    space_.erase_last(kReservationKey);
  } catch (const Error&) {
    state_->swept = false;  // The append has happened, so it must not appear to fail.
  }
}

bool try_append_to_tail(const ObjectSpace& space, const Batch& rows) {
  if (rows.size() == 0 || rows.size() > kMaxTailAppendRows) return false;
  agents::EncodedGroup group =
      agents::GroupEncoder().encode_next(agents::borrow(rows.columns), 0, rows.size());
  if (group.rows < rows.size()) return false;

  const std::shared_ptr<FrameState> state = FrameState::for_writer(space);
  const FrameState::Turn turn(*state);
  const auto payment =
      pay_for_mirrors(space, [&](std::size_t bytes) { return bytes + group.bytes.size(); });
  WritePin pin = space.write(kHeaderKey);
  if (!pin.exists()) return false;
  const std::size_t old_bytes = pin.view().size();
  protocol::WireReader input(pin.view());
  Header header = parse_header(input);
  const std::string added = extend_tail(header, group);
  if (old_bytes + added.size() > kMaxHeaderBytes || header.tail_rows > agents::kMaxGroupRows ||
      header.tail_decoded_bytes > agents::kMaxDecodedBytes || header.schema() != rows.schema) {
    return false;
  }
  const std::string fixed = protocol::encode(header);
  // The turn keeps the header as it is, so readers may have it while this waits for the pool.
  runtime::Headroom headroom(unwrap(space), kHeaderKey, old_bytes + added.size());
  while (!unwrap(space).try_resize(pin, headroom, pin.view())) {
    pin.reset();
    headroom.wait();
    pin = space.write(kHeaderKey);
    if (pin.view().size() != old_bytes) return false;  // Its container was dropped.
  }
  protocol::store_bytes(pin.bytes().data(), fixed);
  protocol::store_bytes(pin.bytes().data() + old_bytes, added);
  return true;
}

ObjectSpace make_result(const Job& job, const Schema& schema, FunctionRef<void(Appender&)> fill) {
  ObjectSpace space = job.source.space.make_temporary();
  if (!schema.empty()) fill_result(job, space, schema, fill);
  return space;
}

void fill_result(const Job& job, const ObjectSpace& space, const Schema& schema,
                 FunctionRef<void(Appender&)> fill) {
  FrameState::for_writer(space)->swept = true;
  Appender appender(space, schema, job.resources);
  job.source.explain_budget_errors([&] {
    fill(appender);
    appender.commit();
  });
}

}  // namespace farheap::frame

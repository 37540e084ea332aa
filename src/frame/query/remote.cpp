#include "farheap/remote.hpp"

#include <utility>

#include "agents/slice_agent.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "frame/query/job.hpp"
#include "frame/query/table.hpp"
#include "runtime/catalog/agent_calls.hpp"
#include "runtime/catalog/whole_reads.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/space.hpp"

namespace farheap {
namespace {

frame::Source source_of(const ObjectSpace& space, agents::Shape shape,
                        const std::vector<detail::FieldPlace>& fields) {
  frame::Source source{.space = space, .layout = {.shape = shape}};
  for (const detail::FieldPlace& field : fields) {
    source.layout.columns.push_back({field.in_key, field.encoding, field.offset, field.bytes});
    source.schema.push_back({field.name, source.layout.columns.back().type()});
  }
  frame::check_schema(source.schema);
  return source;
}

FrameView make_view(std::function<frame::Source()> snapshot) {
  return FrameView(std::make_shared<frame::View>(frame::View{std::move(snapshot)}));
}

}  // namespace

FrameView detail::view_of_chunks(const ObjectSpace& space, std::uint64_t chunk_records,
                                 std::function<std::uint64_t()> size,
                                 std::function<std::uint64_t()> chunk_cuts,
                                 const std::vector<FieldPlace>& fields) {
  return make_view([empty = source_of(space, agents::Shape::kChunks, fields), chunk_records,
                    size = std::move(size), chunk_cuts = std::move(chunk_cuts)] {
    frame::Source source = empty;
    size();  // It waits out a sort, which would otherwise fail the query.
    source.has_shrunk = [chunk_cuts, before = chunk_cuts()] { return chunk_cuts() != before; };
    const std::uint64_t rows = size();
    source.layout.chunk_records = static_cast<std::uint32_t>(chunk_records);
    source.layout.records = rows;
    source.extent = {.objects = (rows + chunk_records - 1) / chunk_records,
                     .rows = rows,
                     .decoded_bytes = rows * source.schema.size() * sizeof(std::int64_t)};
    return source;
  });
}

FrameView detail::view_of_entries(const ObjectSpace& space, const std::vector<FieldPlace>& fields) {
  return make_view([source = source_of(space, agents::Shape::kEntries, fields)] {
    unwrap(source.space).check_open();
    check_may_read_whole(source.space);
    await_clear_of_owners(source.space);
    return source;
  });
}

std::optional<std::string> read_part(const ObjectSpace& space, std::string_view key,
                                     std::uint64_t offset, std::uint64_t length) {
  std::optional<std::string> part;
  const auto read = [&](runtime::OpenGroup& group) {
    const auto whole = group.read(unwrap(space), key);
    if (whole) part = whole->substr(std::min<std::uint64_t>(offset, whole->size()), length);
  };
  if (runtime::OpenGroup::try_read_through(unwrap(space), read)) return part;
  runtime::DroppedWrites::await(unwrap(space), key);
  const auto take = [&](std::string_view bytes) {
    auto slices = protocol::decode<agents::SliceResult>(bytes);
    if (!slices) throw InvalidArgument("a server's slice agent gave a malformed result");
    if (!slices->empty()) part = std::move(slices->front().bytes);
  };
  // The one reply is the caller's result.
  runtime::run_agent(space, agents::kSliceAgent,
                     protocol::encode(agents::SliceArguments{offset, length}),
                     std::array{std::string(key)}, agents::start_slice_agent, take,
                     {0, [](std::size_t /*bytes*/) {}});
  return part;
}

void call_agent(const ObjectSpace& space, const AgentCall& call, std::span<const std::string> keys,
                AgentFactory local, OnPartial on_partial) {
  if (local == nullptr) throw InvalidArgument("call_agent needs an agent for resident objects");
  detail::check_may_read_whole(space);
  frame::WorkingMemory memory(space, 0);
  runtime::run_agent(space, call.name, call.arguments, keys, local, on_partial,
                     {memory.limit_bytes(), [&](std::size_t bytes) { memory.expect(bytes); }});
}

void call_agent(const ObjectSpace& space, const AgentCall& call, OnPartial on_partial) {
  detail::check_may_read_whole(space);
  frame::WorkingMemory memory(space, 0);
  runtime::run_agent(runtime::WholeRead(unwrap(space)), call.name, call.arguments, nullptr,
                     on_partial,
                     {memory.limit_bytes(), [&](std::size_t bytes) { memory.expect(bytes); }});
}

}  // namespace farheap

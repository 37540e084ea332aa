#include "containers/frame/job.hpp"

#include <algorithm>
#include <utility>

#include "base/cpus.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kLeastThreadBytes = std::size_t{1} << 20;
constexpr unsigned kMaxThreads = 256;

Resources resolve(const QueryOptions& options, const ObjectSpace& space) {
  auto memory = std::make_shared<WorkingMemory>(space, options.memory_bytes);
  const std::size_t memory_bytes = memory->limit_bytes();
  const std::size_t threads =
      options.threads != 0 ? options.threads
                           : std::min(allowed_cpus().size(), memory_bytes / kLeastThreadBytes);
  return {options.placement,
          static_cast<unsigned>(std::clamp<std::size_t>(threads, 1, kMaxThreads)), memory_bytes,
          std::move(memory)};
}

}  // namespace

std::vector<std::uint64_t> Job::list_parts(std::uint64_t begin, std::uint64_t end) const {
  std::vector<std::uint64_t> list;
  list.reserve(end - begin);
  for (std::uint64_t i = begin; i < end; ++i) list.push_back(only ? (*only)[i] : i);
  return list;
}

bool Job::is_plain() const {
  if (source.layout.shape != agents::Shape::kRowGroups || !plan.filters.empty() || plan.rows ||
      plan.outputs.size() != source.schema.size()) {
    return false;
  }
  // The first registers are the source's columns.
  for (std::size_t i = 0; i < plan.outputs.size(); ++i) {
    if (plan.outputs[i] != i) return false;
  }
  return true;
}

std::uint64_t Job::most_bytes() const {
  if (source.is_map()) return kUnknownBytes;
  std::vector<agents::Register> texts;
  for (const agents::Register output : plan.outputs) {
    if (plan.program[output].type != ColumnType::kString) continue;
    if (source.layout.shape != agents::Shape::kRowGroups ||
        plan.program[output].op != agents::Op::kLoad || std::ranges::count(texts, output) > 0) {
      return kUnknownBytes;
    }
    texts.push_back(output);
  }
  const std::uint64_t column_bytes = source.extent.rows * agents::kCellBytes;
  const std::uint64_t text_bytes =
      texts.empty() ? 0 : source.extent.decoded_bytes - column_bytes * source.schema.size();
  return column_bytes * plan.outputs.size() + text_bytes;
}

Job plain_job(Source source, const Resources& resources) {
  agents::Plan plan{.layout = source.layout};
  for (agents::Register column = 0; column < source.schema.size(); ++column) {
    plan.program.push_back(
        {.op = agents::Op::kLoad, .type = source.schema[column].type, .number = column});
    plan.outputs.push_back(column);
  }
  Schema schema = source.schema;
  return {std::move(source), std::move(plan), std::move(schema), resources};
}

Job View::start() const {
  Job job = start({});
  job.resources = resolve(options, job.source.space);
  return job;
}

Job View::start(const Resources& resources) const {
  Source source = snapshot();
  if (!plan) return plain_job(std::move(source), resources);
  Job job{std::move(source), *plan, schema, resources};
  job.plan.layout = job.source.layout;
  return job;
}

}  // namespace farheap::frame

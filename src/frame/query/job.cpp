#include "frame/query/job.hpp"

#include <algorithm>
#include <utility>

#include "base/cpus.hpp"
#include "frame/query/deferred_join.hpp"
#include "frame/query/skipping.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kLeastThreadBytes = std::size_t{1} << 20;
/// A thread's buffers, accumulators and plan take about half of this for each output, rows apart.
constexpr std::size_t kThreadColumnBytes = 2048;
constexpr unsigned kMaxThreads = 256;
/// A thread decodes a row, adds it to a batch and encodes it. An operator may keep two more.
constexpr std::size_t kPassingCopies = 3;
constexpr std::size_t kWorkingCopies = kPassingCopies + 2;
/// The runtime holds a row as an object, and again on its way to or from each server.
constexpr std::size_t kRuntimeCopies = 3;
/// Long rows are mostly copied, and this many threads do that faster than the pool moves them.
constexpr std::size_t kMostLongRowThreads = 4;

Resources resolve(const QueryOptions& options, const ObjectSpace& space) {
  options.stop.check();
  auto memory = std::make_shared<WorkingMemory>(space, options.memory_bytes);
  const std::size_t memory_bytes = memory->limit_bytes();
  const std::size_t threads = options.threads != 0
                                  ? options.threads
                                  : std::min(usable_cpu_count(), memory_bytes / kLeastThreadBytes);
  // Another thread would wait for what the caller is writing.
  const unsigned most_threads = runtime::Caller::current().write_pins() != 0 ? 1 : kMaxThreads;
  return {options.placement,
          static_cast<unsigned>(std::clamp<std::size_t>(threads, 1, most_threads)),
          memory_bytes,
          std::move(memory),
          0,
          options.stop,
          std::make_shared<PoolAllowance>(options.pool_bytes)};
}

Job job_on(const View& view, Source source) {
  if (!view.plan) return plain_job(std::move(source), {});
  Job job{std::move(source), *view.plan, view.schema};
  job.plan.layout = job.source.layout;
  return job;
}

/// All the text that a frame holds, and zero for any other source.
std::uint64_t text_bytes_of(const Source& source) {
  if (source.layout.shape != agents::Shape::kRowGroups) return 0;
  const std::uint64_t cell_bytes = source.extent.rows * agents::kCellBytes * source.schema.size();
  return source.extent.decoded_bytes - std::min(source.extent.decoded_bytes, cell_bytes);
}

/// What to allow for one row of the job's output. It is zero if that has no text.
std::size_t output_row_bytes(const Job& job) {
  const auto is_text = [&](agents::Register reg) {
    return job.plan.program[reg].type == ColumnType::kString;
  };
  if (job.source.row_bytes() <= kMaxChunkBytes) return 0;
  const auto texts = std::ranges::count_if(job.plan.outputs, is_text);
  const auto stored = std::ranges::count(job.source.schema, ColumnType::kString, &Field::type);
  if (texts == 0 || stored == 0) return 0;
  const auto is_long = [&](std::uint32_t column) { return job.source.extent.may_be_long(column); };
  if (job.source.row_bytes() > agents::kMaxDecodedBytes &&
      std::ranges::none_of(job.plan.loaded_columns(), is_long)) {
    return agents::kMaxDecodedBytes;
  }
  return job.source.row_bytes() * static_cast<std::size_t>((texts + stored - 1) / stored);
}

/// `stored_bytes` is the largest object that the query reads or writes.
void limit_threads(Resources& resources, std::size_t row_bytes, std::size_t stored_bytes,
                   std::size_t budget_bytes) {
  if (stored_bytes <= kMaxChunkBytes) return;
  std::size_t most = budget_bytes / (4 * kRuntimeCopies * stored_bytes);
  if (row_bytes > 0) {
    // Buffers of such varied sizes leave the allocator with as much in gaps as in use.
    const std::size_t limit_bytes = resources.memory->limit_bytes();
    const std::size_t least_bytes = kWorkingCopies * row_bytes;
    resources.memory_bytes = std::max(limit_bytes / 2, std::min(least_bytes, limit_bytes));
    most = std::min({most, kMostLongRowThreads,
                     resources.memory_bytes / (2 * std::max(least_bytes, kLeastThreadBytes))});
  }
  resources.threads = static_cast<unsigned>(std::clamp<std::size_t>(most, 1, resources.threads));
  resources.long_row_bytes = row_bytes;
}

/// Each thread has an evaluator, and a few batches of what that gives.
void make_room_for_threads(Job& job) {
  const agents::PlanCost cost(job.plan);
  const agents::BlockSize part = job.part_size();
  const std::size_t evaluator_bytes = job.is_plain() ? 0 : cost.evaluator_bytes(part);
  const std::size_t loaded_bytes =
      job.gives_text() ? std::min<std::size_t>(text_bytes_of(job.source), part.text_bytes) : 0;
  const std::size_t thread_bytes = 2 * evaluator_bytes + kWorkingCopies * loaded_bytes +
                                   kPassingCopies * job.computed_part_bytes() +
                                   kThreadColumnBytes * job.plan.outputs.size();
  Resources& resources = job.resources;
  if (job.gives_unmeasured_text()) {
    resources.threads = std::min<unsigned>(resources.threads, kMostLongRowThreads);
  }
  if (thread_bytes > kLeastThreadBytes) {
    resources.threads = static_cast<unsigned>(
        std::clamp<std::size_t>(resources.memory_bytes / thread_bytes, 1, resources.threads));
  }
  resources.memory->expect(evaluator_bytes *
                           std::min<std::uint64_t>(resources.threads, job.parts()));
}

void make_room(Job& job, std::size_t row_bytes, std::size_t stored_bytes) {
  const std::size_t budget_bytes = job.source.space.local_budget_bytes();
  Resources& resources = job.resources;
  if (row_bytes > 0) {
    const std::size_t needed_bytes = kWorkingCopies * row_bytes + kRuntimeCopies * stored_bytes;
    if (row_bytes > agents::kMaxDecodedBytes && needed_bytes > budget_bytes / 8 * 7) {
      throw_rows_too_long(stored_bytes, budget_bytes);
    }
    resources.memory->allow_long_rows(kWorkingCopies * row_bytes);
    resources.memory->expect(kWorkingCopies * row_bytes);
  }
  limit_threads(resources, row_bytes, stored_bytes, budget_bytes);
}

}  // namespace

std::size_t Resources::spare_thread_bytes() const {
  return thread_bytes() - std::min(thread_bytes() / 4 * 3, kPassingCopies * long_row_bytes);
}

void make_room_for_rows(Job& job) {
  const std::size_t row_bytes = output_row_bytes(job);
  make_room(job, row_bytes, std::max(row_bytes, job.source.row_bytes()));
}

void make_room_for_joined_rows(Job& left, Job& right) {
  const std::size_t left_bytes = output_row_bytes(left);
  const std::size_t right_bytes = output_row_bytes(right);
  make_room(
      left, std::max(left_bytes, right_bytes),
      std::max({left_bytes + right_bytes, left.source.row_bytes(), right.source.row_bytes()}));
  right.resources = left.resources;
}

std::vector<std::uint64_t> Job::list_parts(std::uint64_t begin, std::uint64_t end) const {
  std::vector<std::uint64_t> list;
  list.reserve(end - begin);
  for (std::uint64_t i = begin; i < end; ++i) list.push_back(part(i));
  return list;
}

agents::BlockSize Job::part_size() const {
  const std::uint64_t count = std::max<std::uint64_t>(source.parts(), 1);
  const std::uint64_t bytes = std::max(source.extent.decoded_bytes / count, text_bytes_of(source));
  return {source.extent.rows / count + 1, std::min<std::uint64_t>(bytes, agents::kMaxDecodedBytes)};
}

std::uint64_t Job::computed_part_bytes() const {
  if (is_plain()) return 0;
  const agents::BlockSize part = part_size();
  // A reduction takes its outputs a slice at a time.
  const std::size_t kept =
      std::holds_alternative<agents::Select>(plan.reduction) ? plan.outputs.size() : 0;
  const std::size_t added = kept - std::min(kept, source.schema.size());
  return agents::PlanCost(plan).computed_text_bytes(part) +
         (part.rows * added * agents::kCellBytes);
}

bool Job::gives_unmeasured_text() const {
  return source.layout.shape == agents::Shape::kChunks && gives_text() &&
         std::ranges::count(source.layout.columns, detail::FieldEncoding::kWholeString,
                            &agents::FieldLayout::encoding) > 0;
}

bool Job::gives_text() const {
  return std::ranges::count(schema, ColumnType::kString, &Field::type) > 0;
}

void Job::keep_outputs(const std::vector<std::size_t>& columns) {
  const Schema fields = std::exchange(schema, {});
  const std::vector<agents::Register> outputs = std::exchange(plan.outputs, {});
  for (const std::size_t column : columns) {
    schema.push_back(fields[column]);
    plan.outputs.push_back(outputs[column]);
  }
}

bool Job::is_plain() const {
  if (source.layout.shape != agents::Shape::kRowGroups || !plan.filters.empty() || plan.rows ||
      plan.outputs.size() != source.schema.size()) {
    return false;
  }
  for (std::size_t i = 0; i < plan.outputs.size(); ++i) {
    const agents::Instruction& output = plan.program[plan.outputs[i]];
    if (output.op != agents::Op::kLoad || std::cmp_not_equal(output.number, i)) return false;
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
  return source.extent.rows * agents::kCellBytes * plan.outputs.size() +
         (texts.empty() ? 0 : text_bytes_of(source));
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

void allot_resources(Job& job, const QueryOptions& options) {
  job.resources = resolve(options, job.source.space);
  skip_ruled_out_parts(job);
  const std::size_t budget_bytes = job.source.space.local_budget_bytes();
  const std::size_t row_bytes = output_row_bytes(job);
  if (row_bytes > 0) {
    job.resources.memory->allow_long_rows(std::min(kPassingCopies * row_bytes, budget_bytes / 2));
  }
  limit_threads(job.resources, row_bytes, job.source.row_bytes(), budget_bytes);
  make_room_for_threads(job);
}

Job View::start() const {
  if (join) join->finish(options);
  return start_on(snapshot());
}

Job View::start_on(Source rows) const {
  Job job = job_on(*this, std::move(rows));
  allot_resources(job, options);
  return job;
}

Job View::describe() const {
  return job_on(*this,
                join ? Source{.space = join->result(), .schema = join->schema()} : snapshot());
}

Job View::open_unordered(FunctionRef<void(Job&)> shape) const {
  Job job = describe();
  shape(job);
  if (!join) return job;
  agents::Plan& plan = job.plan;
  plan.prune();
  const bool numbers_rows =
      std::ranges::count(plan.program, agents::Op::kRowNumber, &agents::Instruction::op) > 0;
  std::optional<DeferredJoin::Part> part =
      numbers_rows ? std::nullopt : join->part_with(plan.loaded_columns(), options);
  if (!part) {
    join->finish(options);
    job.source = snapshot();
    return job;
  }
  for (agents::Instruction& load : plan.program) {
    if (load.op != agents::Op::kLoad) continue;
    load.number = std::ranges::lower_bound(part->columns, load.number) - part->columns.begin();
  }
  job.source = std::move(part->rows);
  return job;
}

}  // namespace farheap::frame

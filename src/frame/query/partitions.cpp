#include "frame/query/partitions.hpp"

#include <algorithm>
#include <mutex>
#include <numeric>

#include "agents/key_table.hpp"

namespace farheap::frame {
namespace {

/// More would only leave the processor's caches, and threads without work.
constexpr std::size_t kMaxLeafBytes = std::size_t{16} << 20;
constexpr std::size_t kAimedPartitionBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxFanOut = 256;
/// Each partition has a buffer, a name and a step of its plan for every column.
constexpr std::size_t kPartitionColumnBytes = 1024;
constexpr int kPartitionKeyShift = 48;

}  // namespace

std::size_t leaf_bytes(const Resources& resources) {
  return std::min(resources.spare_thread_bytes() / 3, kMaxLeafBytes);
}

std::size_t fan_out(const Resources& resources, std::uint64_t decoded_bytes, std::uint64_t rows,
                    std::size_t columns) {
  // Each partition holds rows that it has not yet stored, unless one row nearly fills a group.
  const bool rows_wait = rows == 0 || decoded_bytes / rows < kMaxChunkBytes / 2;
  const std::size_t partition_bytes =
      std::max(rows_wait ? agents::kMaxDecodedBytes : 1, columns * kPartitionColumnBytes);
  const std::size_t most =
      std::clamp<std::size_t>(resources.memory_bytes / partition_bytes, 4, kMaxFanOut);
  return std::clamp<std::size_t>(
      decoded_bytes / std::min(leaf_bytes(resources) / 2 + 1, kAimedPartitionBytes), 2, most);
}

Partitions::Partitions(const Job& job, const Schema& schema, std::size_t count)
    : space_(job.source.space.make_temporary()), schema_(schema), resources_(job.resources) {
  resources_.placement = Placement::kLocal;
  resources_.memory->expect(SIZE_MAX);
  const std::size_t waiting_bytes = std::min(
      resources_.spare_thread_bytes() * resources_.threads / 3 / count, agents::kMaxDecodedBytes);
  for (std::uint64_t part = 0; part < count; ++part) {
    parts_.emplace_back(space_, agents::types_of(schema), part << kPartitionKeyShift, resources_)
        .writer.limit_waiting_bytes(waiting_bytes);
  }
}

void Partitions::add(agents::Rows rows, agents::Indices targets) {
  std::vector<std::uint32_t> starts(count() + 1);
  for (const std::uint32_t target : targets) ++starts[target + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<std::uint32_t> next = starts;
  std::vector<std::uint32_t> order(targets.size());
  for (std::uint32_t row = 0; row < targets.size(); ++row) order[next[targets[row]]++] = row;

  // A busy partition is left until later, so that threads do not queue behind one that encodes.
  std::deque<std::size_t> waiting;
  for (std::size_t part = 0; part < count(); ++part) {
    if (starts[part] < starts[part + 1]) waiting.push_back(part);
  }
  for (std::size_t skips = waiting.size(); !waiting.empty(); waiting.pop_front()) {
    const std::size_t part = waiting.front();
    std::unique_lock lock(parts_[part].mutex, std::try_to_lock);
    if (!lock && skips > 0) {
      --skips;
      waiting.push_back(part);
      continue;
    }
    if (!lock) lock.lock();
    parts_[part].writer.add_picked(
        rows, std::span(order).subspan(starts[part], starts[part + 1] - starts[part]));
  }
}

void Partitions::add_by_hash(agents::Rows rows, agents::Rows keys, unsigned level) {
  std::vector<std::uint64_t> hashes;
  agents::hash_keys(keys, (level + 1) * 0x9E3779B97F4A7C15ULL, hashes);
  std::vector<std::uint32_t> targets(hashes.size());
  std::ranges::transform(hashes, targets.begin(), [parts = count()](std::uint64_t hash) {
    return static_cast<std::uint32_t>(((hash >> 32) * parts) >> 32);
  });
  add(rows, targets);
}

std::vector<Job> Partitions::finish() {
  std::vector<Job> jobs(count());
  run_ordered(count(), resources_.threads, [&](unsigned /*thread*/, std::uint64_t part) {
    GroupWriter& writer = parts_[part].writer;
    writer.put(writer.finish());
    jobs[part] = plain_job({space_, schema_, {}, writer.stored()}, resources_);
    return nullptr;
  });
  parts_.clear();
  return jobs;
}

void discard(const Job& partition) {
  const Source& source = partition.source;
  for (std::uint64_t i = 0; i < source.extent.objects; ++i)
    source.space.erase(source.extent.key(i));
}

void for_each_partition(std::size_t count, unsigned threads, FunctionRef<bool(std::size_t)> fits,
                        FunctionRef<Delivery(std::size_t)> finish,
                        FunctionRef<void(std::size_t)> split) {
  for (std::size_t begin = 0, end = 0; begin < count; begin = ++end) {
    while (end < count && fits(end)) ++end;
    run_ordered(end - begin, threads,
                [&](unsigned /*thread*/, std::uint64_t item) { return finish(begin + item); });
    if (end < count) split(end);
  }
}

}  // namespace farheap::frame

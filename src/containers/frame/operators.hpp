// The queries that do more than pass rows on. Each takes a job whose plan selects rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "containers/frame/job.hpp"

namespace farheap::frame {

Batch aggregate(Job job, const std::vector<NamedAggregate>& aggregates);
/// Throws `StopScan` if the rows take more than `limit_bytes`.
Batch gather(const Job& job, std::span<const std::uint64_t> rows,
             std::size_t limit_bytes = SIZE_MAX);

/// These give the temporary container of a frame.
ObjectSpace collect(const Job& job);
ObjectSpace group_by(Job job, const std::vector<std::string>& keys,
                     const std::vector<NamedAggregate>& aggregates);
ObjectSpace sort(Job job, const std::vector<SortKey>& keys);
ObjectSpace top_k(Job job, std::uint64_t k, const std::vector<SortKey>& keys);
ObjectSpace join(Job left, Job right, const std::vector<std::string>& keys, JoinKind kind);

}  // namespace farheap::frame

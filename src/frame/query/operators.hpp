// The queries that do more than pass rows on. Each takes a view, or a job whose plan selects rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "frame/query/job.hpp"

namespace farheap::frame {

Batch aggregate(const View& view, const std::vector<NamedAggregate>& aggregates);
/// Throws `StopScan` if the rows take more than `limit_bytes`.
Batch gather(const Job& job, std::span<const std::uint64_t> rows,
             std::size_t limit_bytes = SIZE_MAX);

/// Adds the row number as the job's last column, and returns the order with it as the last key.
std::vector<agents::OrderKey> number_rows(Job& job, const std::vector<SortKey>& keys);

/// The column that it gives. Throws `InvalidArgument` if it does not apply to such values.
Field aggregate_field(const NamedAggregate& named, const Field& input);

/// As the call of `DataFrame`.
void drop_rows_before(const ObjectSpace& space, std::uint64_t row, const QueryOptions& options);

/// These give the temporary container of a frame.
ObjectSpace collect(const Job& job);
ObjectSpace group_by(const View& view, const std::vector<std::string>& keys,
                     const std::vector<NamedAggregate>& aggregates);
/// Gives only the first `limit` rows.
/// Given the `options` that the job began with, it may wait for memory.
ObjectSpace sort(Job job, const std::vector<SortKey>& keys, std::uint64_t limit = UINT64_MAX,
                 const QueryOptions* options = nullptr);
ObjectSpace top_k(Job job, std::uint64_t k, const std::vector<SortKey>& keys);

}  // namespace farheap::frame

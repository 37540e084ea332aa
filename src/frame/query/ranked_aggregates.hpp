// Quantiles and counts of distinct values, which no fixed state can fold.
#pragma once

#include <string>
#include <vector>

#include "frame/query/job.hpp"

namespace farheap::frame {

bool needs_every_value(const NamedAggregate& named);
/// A group-by with any aggregates, as a temporary frame's container. With no key it has one row.
ObjectSpace group_with_every_value(const View& view, const std::vector<std::string>& keys,
                                   const std::vector<NamedAggregate>& aggregates);

}  // namespace farheap::frame

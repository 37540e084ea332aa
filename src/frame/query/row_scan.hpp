// Runs a job that keeps every row that passes its filters, a batch at a time.
#pragma once

#include <exception>

#include "frame/query/job.hpp"
#include "frame/query/parallel.hpp"

namespace farheap::frame {

/// Thrown by a callback to end a scan early, and with no error.
class StopScan : public std::exception {};

/// Takes a batch that has rows, on any of the job's threads. It may move from the batch.
using ProcessRows = FunctionRef<Delivery(unsigned thread, agents::Columns& rows)>;

/// The deliveries run in the order of the rows. Returns false if it was stopped.
bool scan_rows(const Job& job, ProcessRows process);

/// The same, for work that needs no order. It is faster, most of all through the servers.
void scan_unordered(const Job& job,
                    FunctionRef<void(unsigned thread, agents::Columns& rows)> process);

/// The same, for work that is all done in order.
bool visit_rows(const Job& job, FunctionRef<void(agents::Columns& rows)> visit);

}  // namespace farheap::frame

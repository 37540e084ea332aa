// Work in parallel, with results delivered in order.
#pragma once

#include <cstdint>
#include <functional>

#include "farheap/function_ref.hpp"

namespace farheap::frame {

/// The part of an item's work that must happen in order. It may be empty.
using Delivery = std::function<void()>;
using WorkItem = std::function<Delivery(unsigned thread)>;

/// Takes items from `next` until it gives an empty one, and runs them on up to `threads` threads,
/// the caller being thread 0. `next` and the deliveries run on the calling thread, in order. At
/// most two items a thread are taken and not yet delivered. The first exception stops it, and is
/// thrown once all threads are done. If the caller is a task, it yields when it waits.
void run_stream(unsigned threads, FunctionRef<WorkItem()> next);

/// The same, for items 0 to `items` - 1.
void run_ordered(std::uint64_t items, unsigned threads,
                 FunctionRef<Delivery(unsigned thread, std::uint64_t item)> work);

}  // namespace farheap::frame

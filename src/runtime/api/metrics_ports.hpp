// The HTTP servers behind `HeapOptions::metrics_listen`. Thread-safe.
//
// A port stays open until the process ends, so that Prometheus does not take a closed heap for a
// dead program, and no close waits for a scrape.
#pragma once

#include <memory>
#include <string>

namespace farheap::runtime {

class CoreHeap;
class MetricsPort;

/// Null for an empty address. Throws `InvalidArgument` if it cannot listen there.
MetricsPort* open_metrics_port(const std::string& address);
/// Until the heap closes, or is opened again.
void serve_metrics(MetricsPort& port, const std::shared_ptr<CoreHeap>& heap);
/// Never more than there are, and all of them once they have started.
int count_metrics_threads();

}  // namespace farheap::runtime

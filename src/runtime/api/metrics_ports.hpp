// The ports behind `HeapOptions::metrics_listen`. Thread-safe.
#pragma once

#include <memory>
#include <string>

namespace farheap::runtime {

class CoreHeap;
/// One heap's share in a port, which is open for as long as any exists.
class MetricsPort;

/// Null for an empty address. Throws `InvalidArgument` if it cannot listen there.
std::shared_ptr<MetricsPort> open_metrics_port(const std::string& address);
/// Until the heap closes, or is opened again. The heap keeps the share.
void serve_metrics(std::shared_ptr<MetricsPort> port, CoreHeap& heap);

}  // namespace farheap::runtime

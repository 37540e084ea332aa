// The ports behind `HeapOptions::metrics_listen`. Thread-safe.
#pragma once

#include <memory>

namespace farheap {
struct HeapOptions;
}  // namespace farheap

namespace farheap::runtime {

class CoreHeap;
/// One heap's share in a port, which is open for as long as any exists.
class MetricsPort;

/// Null if they have no address. Throws `InvalidArgument` if it cannot listen there.
std::shared_ptr<MetricsPort> open_metrics_port(const HeapOptions& options);
/// Until the heap closes, or another owner opens it. The heap keeps the share.
void serve_metrics(std::shared_ptr<MetricsPort> port, CoreHeap& heap);

}  // namespace farheap::runtime

// Open-loop misses and write-back from many clients, on a few polling threads.
#pragma once

#include <functional>
#include <memory>

#include "base/units.hpp"
#include "harness/cpus.hpp"
#include "harness/report.hpp"
#include "scenarios/hot_server/client.hpp"

namespace farheap::bench {

struct HotLoad {
  unsigned clients = 1000;
  double requests_per_s = 1e6;
  unsigned objects_per_request = 1;
  double writes_per_read = 0.1;
  unsigned heavy_clients = 0;  // These few send nine requests in ten.
  bool light_client = false;   // One more, on a core of its own, which is timed apart.
  /// On each thread. Later arrivals wait, and their latency still runs from their intended start.
  unsigned tasks = 64;
  std::uint64_t data_bytes = 512 * kMiB;
  double warm_up_s = 2;
  double seconds = 10;
  /// If not zero, only half of the clients send at a time. For `seconds` the
  /// senders prefer either server, and then, this many times, all prefer one and the other in turn.
  unsigned moves = 0;

  Cpus reader_cpus;
  Cpus background_cpus;  // For the writers, and the runtimes' own threads.
};

using OpenClient = std::function<std::unique_ptr<HotClient>(unsigned number)>;

struct HotServers {
  /// Called before the warm-up, and again before the last check.
  std::function<void(bool on)> switch_load = [](bool /*on*/) {};
  /// Called when the timed part starts, and as each phase ends. Those answers join the report.
  std::function<Report()> mark = [] { return Report(); };
  /// Only with `moves`.
  std::function<bool(unsigned client)> is_first_preferred;
};

Report run_hot_load(const HotLoad& load, const OpenClient& open, const HotServers& servers);

}  // namespace farheap::bench

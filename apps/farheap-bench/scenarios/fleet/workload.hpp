// The shape of a fleet's client load.
#pragma once

#include <cstdint>
#include <string>

#include "base/units.hpp"
#include "harness/scenario.hpp"

namespace farheap::bench::fleet {

inline constexpr std::uint64_t kValueBytes = 256;

struct Workload {
  void declare(Flags& flags) {
    flags.add("--clients", clients, "Client processes");
    flags.add("--heaps", heaps, "Heaps in all, each with its own runtime; 0 is one a process");
    flags.add_bytes("--heap-data", heap_bytes, "Bytes of values in the average heap");
    flags.add("--spread", spread, "The largest heap over the smallest");
    flags.add("--rate", rate, "Accesses a second for each heap; 0 is flat out");
    flags.add("--batch", batch, "Keys in a query");
    flags.add("--seconds", seconds, "How long each timed phase lasts");
    flags.add("--crowd", crowd, "The share of the pool's capacity that the `crowd` phase fills");
    flags.add("--timeout", timeout, "How long a call waits for the pool");
    flags.add("--name", name, "The start of each heap's name");
  }
  unsigned heap_count() const { return heaps == 0 ? clients : heaps; }

  unsigned clients = 300;
  unsigned heaps = 0;
  std::uint64_t heap_bytes = kMiB;
  double spread = 16;
  double rate = 500;
  unsigned batch = 16;
  double seconds = 5;
  double crowd = 0.9;
  Duration timeout = std::chrono::seconds(30);
  std::string name = "fleet";
};

}  // namespace farheap::bench::fleet

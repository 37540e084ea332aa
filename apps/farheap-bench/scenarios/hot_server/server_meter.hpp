// What a server did between two moments, by its own Prometheus counters.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "cluster/scratch.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

class ServerMeter {
 public:
  /// For the server's command line.
  std::string flag() const { return "--metrics-listen=" + port_.address(); }
  /// Rates since the last call.
  Report read();

 private:
  /// Each counter's value for each worker, or a histogram's count for each bucket.
  using Counters = std::map<std::string, std::vector<double>>;

  Counters scrape() const;

  cluster::ReservedPort port_;
  Counters last_;
  Instant last_at_;
};

}  // namespace farheap::bench

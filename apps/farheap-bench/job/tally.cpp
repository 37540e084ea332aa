#include "job/tally.hpp"

#include <algorithm>

namespace farheap::bench {

void Tally::merge(const Tally& other) {
  latency.merge(other.latency);
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t i = 0; i < other.seconds.size(); ++i) {
    seconds[i].latency.merge(other.seconds[i].latency);
    seconds[i].late += other.seconds[i].late;
  }
  unserved += other.unserved;
  service.merge(other.service);
  most_in_progress += other.most_in_progress;
}

std::size_t Tally::bad_seconds() const {
  return seconds.size() - std::ranges::count_if(seconds, &Second::within_budget);
}

bool Tally::within_budget() const {
  std::uint64_t late = 0;
  for (const Second& second : seconds) late += second.late;
  return unserved == 0 && late * 100 <= latency.count() && bad_seconds() * 20 <= seconds.size();
}

}  // namespace farheap::bench

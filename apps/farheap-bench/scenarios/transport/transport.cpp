// `farheap-bench transport`: the floor under every other scenario.
#include "base/units.hpp"
#include "costs.hpp"
#include "harness/scenario.hpp"
#include "transport/channel.hpp"

namespace farheap::bench {
namespace {

class Transport : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--each", length_, "How long to time each case");
  }

  Report run() override {
    const Trial trial{length_, allowed_cpus()};
    std::vector<Report> sealing;
    std::vector<Report> datagrams;
    std::vector<Report> streams;
    double wrong = 0;
    const auto keep = [&](std::vector<Report>& results, const Report& result) {
      note(result.json());
      wrong += result.number("wrong");
      results.push_back(result);
    };
    for (const std::size_t bytes : {300, 1400, 2800, 9000, int{transport::kMaxReplyBytes}}) {
      keep(sealing, time_sealing(trial, bytes));
      for (const unsigned window : {1, 8}) keep(datagrams, time_datagrams(trial, bytes, window));
    }
    for (const std::size_t bytes : {std::uint64_t{300}, 32 * kKiB, kMiB})
      keep(streams, time_stream(trial, bytes));
    return Report()
        .set("sealing", sealing)
        .set("datagrams", datagrams)
        .set("streams", streams)
        .set("connections", time_connections(200))
        .set("wrong", wrong);
  }

  Duration length_ = std::chrono::milliseconds(500);
};

const Registered<Transport> kTransport("transport",
                                       "Times sealing, datagrams and streams, with no pool");

}  // namespace
}  // namespace farheap::bench

// `Heap::insight`, among a pipeline's and a map's calls. It must answer whatever the pool does.
#include <algorithm>
#include <functional>

#include "farheap/insight.hpp"
#include "program_sim/mix/pipeline_mix.hpp"

namespace farheap::sim {
namespace {

class InsightMix final : public PipelineMix {
 public:
  explicit InsightMix(const MixSetting& setting) : PipelineMix(setting) {
    add_step(6, [this, root = setting.name] { look(root); });
  }

 private:
  void look(const std::string& root) {
    const Insight earlier = last_;
    Insight now;
    require(attempt("insight", [&] { now = heap().insight(); }), "insight() threw");
    require(std::ranges::count(now.containers, root, &ContainerInsight::name) == 1,
            "insight() has not one row for the root");
    require(now.total.misses >= earlier.total.misses &&
                now.miss_times.count() >= earlier.miss_times.count(),
            "a count of insight() has fallen");
    const std::vector curve = now.since(earlier).miss_ratio_curve();
    require(std::ranges::is_sorted(curve, std::greater(), &CurvePoint::miss_ratio) &&
                curve.front().miss_ratio <= 1 && curve.back().miss_ratio >= 0,
            "the miss-ratio curve is impossible");
    last_ = now;
  }

  Insight last_ = heap().insight();
};

const ListedMix<InsightMix> kInsight("insight");

}  // namespace
}  // namespace farheap::sim

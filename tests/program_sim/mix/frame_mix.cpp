// The state is the tags of the appends. Each adds as many rows as its tag says.
#include <numeric>

#include "farheap/dataframe.hpp"
#include "program_sim/mix/mix.hpp"

namespace farheap::sim {
namespace {

class FrameMix final : public Mix {
 public:
  explicit FrameMix(const MixSetting& setting)
      : Mix(setting, {}), frame_(heap().root<DataFrame>(setting.name, schema())) {
    add_step(4, [this] { append(new_tag()); });
    add_step(2, [this] { call("size", count_rows, [&] { return frame_.size(); }); });
    add_step(1, [this] { call("read", digest, [&] { return digest(read_all()); }); });
  }

 private:
  static Schema schema() { return {{"tag", ColumnType::kInt64}, {"text", ColumnType::kString}}; }
  static std::uint64_t rows_of(Tag tag) { return 1 + (tag * 7919 % (tag % 16 == 0 ? 5000 : 40)); }
  static std::string text_at(Tag tag, std::uint64_t row) { return fmt::format("{}/{}", tag, row); }
  static Answer count_rows(const State& state) {
    return std::transform_reduce(state.begin(), state.end(), Answer{0}, std::plus(), rows_of);
  }
  static Answer digest(const State& state) {
    return std::accumulate(state.begin(), state.end(), Answer{0}, [](Answer sum, Tag tag) {
      return ((sum * 1'000'003) + tag) % (1ULL << 40);
    });
  }

  State read_all() override {
    const Batch rows = frame_.to_batch();
    const Shield uninterrupted;
    State seen;
    for (std::size_t row = 0; row < rows.size();) {
      const Tag tag = seen.emplace_back(rows["tag"].ints[row]);
      for (std::uint64_t part = 0; part < rows_of(tag); ++part, ++row) {
        require(row < rows.size() && rows["text"].text(row) == text_at(tag, part),
                "an append is torn");
      }
    }
    return seen;
  }
  void append(Tag tag) {
    constexpr std::size_t kMostAppends = 80;  // Each read takes them all.
    if (likely_state().size() >= kMostAppends) return;
    Batch rows(schema());
    for (std::uint64_t row = 0; row < rows_of(tag); ++row) {
      rows.push_back({static_cast<std::int64_t>(tag), text_at(tag, row)});
    }
    call(
        fmt::format("append {}", tag), [=](State& state) { return state.push_back(tag), kDone; },
        [&] { return frame_.append(rows), kDone; });
  }

  DataFrame frame_;
};

const ListedMix<FrameMix> kFrame("frame");

}  // namespace
}  // namespace farheap::sim

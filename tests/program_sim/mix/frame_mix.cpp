// The state is the number of dropped rows, and then the tags of the appends that are not wholly
// dropped. Each adds as many rows as its tag says. The first tag comes with its dropped rows.
#include <algorithm>
#include <numeric>

#include "farheap/dataframe.hpp"
#include "program_sim/mix/mix.hpp"

namespace farheap::sim {
namespace {

class FrameMix final : public Mix {
 public:
  explicit FrameMix(const MixSetting& setting)
      : Mix(setting, {0}), frame_(heap().root<DataFrame>(setting.name, schema())) {
    add_step(4, [this] { append(new_tag()); });
    add_step(2, [this] { call("size", count_rows, [&] { return frame_.size(); }); });
    add_step(1, [this] { call("read", digest, [&] { return digest(read_all()); }); });
    add_step(2, [this] { drop(); });
    add_step(1, [this] { count_appends(); });
    add_step(1, [this] { count_by_time(); });
    add_step(2, [this] { count_by_tag(); });
  }

 private:
  static Schema schema() { return {{"tag", ColumnType::kInt64}, {"text", ColumnType::kString}}; }
  static constexpr Tag kDroppedRow = 1'000'000'000;
  static std::uint64_t rows_left_of(Tag tag) {
    return rows_of(tag % kDroppedRow) - tag / kDroppedRow;
  }
  static std::uint64_t rows_of(Tag tag) { return 1 + (tag * 7919 % (tag % 16 == 0 ? 5000 : 40)); }
  static std::string text_at(Tag tag, std::uint64_t row) { return fmt::format("{}/{}", tag, row); }
  static Answer count_rows(const State& state) {
    return std::transform_reduce(state.begin() + 1, state.end(), Answer{0}, std::plus(),
                                 rows_left_of);
  }
  static Answer digest(const State& state) {
    return std::accumulate(state.begin() + 1, state.end(), Answer{0}, [](Answer sum, Tag tag) {
      return ((sum * 1'000'003) + tag) % (1ULL << 40);
    });
  }

  State read_all() override {
    const Tag first_row = frame_.first_row();
    const Batch rows = frame_.to_batch();
    const Shield uninterrupted;
    State seen{first_row};
    for (std::size_t row = 0; row < rows.size();) {
      const Tag tag = rows["tag"].ints[row];
      const std::string text(rows["text"].text(row));
      std::uint64_t part = row == 0 ? std::stoull(text.substr(text.find('/') + 1)) : 0;
      seen.push_back(tag + (part * kDroppedRow));
      for (; part < rows_of(tag); ++part, ++row) {
        require(row < rows.size() && rows["text"].text(row) == text_at(tag, part),
                "an append is torn");
      }
    }
    return seen;
  }
  void drop() {
    const State likely = likely_state();
    const std::uint64_t row = likely[0] + below(one_in(2) ? count_rows(likely) + 2 : 20);
    const auto effect = [=](State& state) {
      if (row > state[0] + count_rows(state)) return kOutOfRange;
      while (state[0] < row) {
        const std::uint64_t gone = std::min(row - state[0], rows_left_of(state[1]));
        state[0] += gone;
        state[1] += gone * kDroppedRow;
        if (rows_left_of(state[1]) == 0) state.erase(state.begin() + 1);
      }
      return kDone;
    };
    call(fmt::format("drop before {}", row), effect, [&] {
      try {
        return frame_.drop_rows_before(row), kDone;
      } catch (const InvalidArgument&) {
        return kOutOfRange;
      }
    });
  }
  // Its several passes must all see one state.
  void count_appends() {
    call(
        "count_distinct", [](State& state) { return state.size() - 1; },
        [&]() -> Answer {
          const Batch row = frame_.aggregate({{"appends", col("tag").count_distinct()},
                                              {"median", row_number().median()},
                                              {"mean", row_number().mean()}});
          return row["median"].at(0) == row["mean"].at(0) ? row["appends"].ints[0] : kTorn;
        });
  }
  void count_by_time() {
    const Expr time = col("tag").to_timestamp();
    const Expr always = (time + 1h).floor(1h) == time.floor(1h).add_seconds(3600);
    call("time arithmetic", count_rows, [&] { return frame_.filter(always).size(); });
  }
  // Bounds must not hide its rows, whatever appends were lost before or after it.
  void count_by_tag() {
    const State likely = likely_state();
    if (likely.size() < 2) return;
    const Tag tag = likely[1 + below(likely.size() - 1)] % kDroppedRow;
    const auto effect = [=](const State& state) {
      const auto found = std::find_if(state.begin() + 1, state.end(),
                                      [=](Tag each) { return each % kDroppedRow == tag; });
      return found == state.end() ? 0 : rows_left_of(*found);
    };
    call(fmt::format("count rows of {}", tag), effect,
         [&] { return frame_.filter(col("tag") == static_cast<std::int64_t>(tag)).size(); });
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

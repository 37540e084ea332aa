// Dataframes that grow by appends, and are queried through agents meanwhile.
//
// A frame's value is the token of its last append. The steps of one append's rows add up to the
// distance from the token before, so all steps add up to the last token only if a query counts
// every row exactly once, and every append is whole.
#include <array>
#include <mutex>
#include <vector>

#include "farheap/dataframe.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kFrames = 4;

Schema schema() { return {{"token", ColumnType::kInt64}, {"step", ColumnType::kInt64}}; }

std::vector<NamedAggregate> totals_of_rows() {
  return {{"token", col("token").max()}, {"step", col("step").sum()}};
}

Token last_token(const FrameView& rows) {
  const Batch totals = rows.aggregate(totals_of_rows());
  if (totals["token"].is_null(0)) return kAbsent;
  return totals["token"].ints == totals["step"].ints ? static_cast<Token>(totals["token"].ints[0])
                                                     : kTorn;
}

// A temporary frame with the same totals, from one pass over `rows`.
DataFrame rearranged(const FrameView& rows, Dice& dice) {
  const std::int64_t parts = dice.between(1, 3000);
  DataFrame groups =
      rows.with_column("part", col("token") % parts).group_by({"part"}, totals_of_rows());
  const std::uint32_t roll = dice.below(4);
  if (roll == 0) return groups.sort({"step"});
  if (roll == 1) return groups.top_k(groups.size(), {descending("token")});
  if (roll == 2) return groups.join(groups.select({"part"}).distinct(), {"part"});
  return groups;
}

class FrameSubject final : public Subject {
 public:
  FrameSubject(Heap& heap, Recorder& recorder) : Subject(recorder, Container::kFrames, kFrames) {
    for (std::uint32_t i = 0; i < kFrames; ++i) {
      frames_.push_back(heap.root<DataFrame>("frame" + std::to_string(i), schema()));
    }
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 5) {
      read(key);
    } else if (roll < 6) {
      recorder().act(Call::kScan, key, [&](Token token) {
        recorder().scanned(token, key, last_token(rearranged(placed(key), dice)));
      });
    } else if (roll < 25) {
      const std::scoped_lock lock(appending_.at(key.index));
      recorder().call(Call::kUpdate, key, [&](Token token) {
        return Seen(
            append(frames_[key.index], static_cast<std::int64_t>(token), dice.between(1, 60)));
      });
    }
  }

  static Token append(DataFrame& frame, std::int64_t token, std::int64_t rows) {
    const std::uint64_t size = frame.size();
    const std::int64_t previous =
        size == 0 ? 0 : frame.gather(std::vector{size - 1})["token"].ints.at(0);
    Batch batch(schema());
    for (std::int64_t row = 0; row < rows; ++row) {
      batch.push_back({token, row == 0 ? token - previous - (rows - 1) : 1});
    }
    frame.append(batch);
    return static_cast<Token>(previous);
  }

  Seen look_up(Key key) override { return last_token(placed(key)); }

  FrameView placed(Key key) const {
    return frames_[key.index].with_options(
        {key.index % 2 == 0 ? Placement::kServers : Placement::kAuto});
  }

  std::vector<DataFrame> frames_;
  std::array<Mutex, kFrames> appending_;
};

}  // namespace

std::unique_ptr<Subject> open_frames(Heap& heap, Recorder& recorder) {
  return std::make_unique<FrameSubject>(heap, recorder);
}

}  // namespace farheap::chaos

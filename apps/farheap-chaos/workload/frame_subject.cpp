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

  Seen look_up(Key key) override {
    const Placement placement = key.index % 2 == 0 ? Placement::kServers : Placement::kAuto;
    const Batch totals = frames_[key.index]
                             .with_options({placement})
                             .aggregate(std::vector<NamedAggregate>{{"last", col("token").max()},
                                                                    {"steps", col("step").sum()}});
    if (totals["last"].is_null(0)) return kAbsent;
    return totals["last"].ints == totals["steps"].ints ? static_cast<Token>(totals["last"].ints[0])
                                                       : kTorn;
  }

  std::vector<DataFrame> frames_;
  std::array<Mutex, kFrames> appending_;
};

}  // namespace

std::unique_ptr<Subject> open_frames(Heap& heap, Recorder& recorder) {
  return std::make_unique<FrameSubject>(heap, recorder);
}

}  // namespace farheap::chaos

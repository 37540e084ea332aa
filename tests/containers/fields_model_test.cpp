// Random operations on owning fields agree with the same on `std::unique_ptr` and
// `std::shared_ptr`.
#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <stdexcept>
#include <utility>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::fields_model {

struct Job {
  UniqueField<int> first, second;
  SharedField<int> common;
};

namespace {

class Tracked {
 public:
  Tracked(std::set<int>& live, int number) : live_(live), number_(number) { live.insert(number); }
  Tracked(const Tracked&) = delete;
  Tracked& operator=(const Tracked&) = delete;
  ~Tracked() { live_.erase(number_); }
  int number() const { return number_; }

 private:
  std::set<int>& live_;
  int number_;
};

struct ModelJob {
  std::unique_ptr<Tracked> first, second;
  std::shared_ptr<Tracked> common;
};

constexpr int kKeys = 3;
constexpr std::uint64_t kEdits = 10;
constexpr std::uint64_t kCalls = 13;

void expect_same(const Job& job, const ModelJob& model) {
  const auto expect = [](const auto& field, const auto& pointer) {
    EXPECT_EQ(field ? field.load() : 0, pointer ? pointer->number() : 0);
  };
  expect(job.first, model.first);
  expect(job.second, model.second);
  expect(job.common, model.common);
}

// NOLINTBEGIN(bugprone-use-after-move): what a move leaves is compared too.
class World {
 public:
  World(Heap& heap, std::uint64_t seed) : heap_(heap), dice_(seed) {}

  void step() {
    edit_ = dice_.below(kEdits);
    number_ += 2;
    const std::uint64_t local = dice_.below(locals_.size());
    call(static_cast<int>(dice_.below(kKeys)), locals_[local], model_locals_[local]);
  }
  void check() {
    for (std::size_t i = 0; i < locals_.size(); ++i) expect_same(locals_[i], model_locals_[i]);
    for (const auto& [key, model] : model_map_) expect_same(map_.get(key).value(), model);
    for (std::size_t i = 0; i < model_queue_.size(); ++i)
      expect_same(queue_.at(i), model_queue_[i]);
    const std::vector<Job> row = row_.load();
    for (std::size_t i = 0; i < model_row_.size(); ++i) expect_same(row.at(i), model_row_[i]);
    std::set<int> allocated;
    heap_.for_each_object([&](ObjectId id, std::string_view bytes) {
      if (id != row_.id()) allocated.insert(Stored<int>::load(bytes));
    });
    EXPECT_EQ(allocated, live_);
  }

 private:
  void renew(Job& job, int number) { job.first = make_unique<int>(heap_, number); }
  void renew(ModelJob& job, int number) { job.first = std::make_unique<Tracked>(live_, number); }
  void renew_common(Job& job) { job.common = make_shared<int>(heap_, number_); }
  void renew_common(ModelJob& job) { job.common = std::make_shared<Tracked>(live_, number_); }
  static void share(Job& to, const Job& from) { to.common = from.common.share(); }
  static void share(ModelJob& to, const ModelJob& from) { to.common = from.common; }

  template <class AnyJob>
  void edit(AnyJob& job, AnyJob& local) {
    switch (edit_) {
      case 0:
        return renew(job, number_), renew(job, number_ + 1);
      case 1:
        return renew_common(job);
      case 2:
        return share(job, local);
      case 3:
        return void(job.second = std::move(job.first));
      case 4:
        return void(local = std::move(job));
      case 5:
        return void(job = std::move(local));
      case 6:
        return std::swap(job, local);
      case 7:
        return swap(job.first, local.second);
      case 8:
        return job.second.reset();
      default:
        local.first = std::move(job.first);
        return renew(job, number_);
    }
  }

  void call(int key, Job& local, ModelJob& model) {
    switch (dice_.below(kCalls)) {
      case 0:
        map_.update(key, [&](Job& job) { edit(job, local); });
        return edit(model_map_[key], model);
      case 1:
        return edit_under_guard(key, local, model);
      case 2:
        map_.put(key, std::move(local));
        return void(model_map_[key] = std::move(model));
      case 3:
        map_.insert(key, std::move(local));
        return void(model_map_.try_emplace(key, std::move(model)));
      case 4:
        if (auto taken = map_.take(key)) local = std::move(*taken);
        if (auto taken = model_map_.extract(key)) model = std::move(taken.mapped());
        return;
      case 5:
        return map_.erase(key), void(model_map_.erase(key));
      case 6:
        queue_.push_back(std::move(local));
        return model_queue_.push_back(std::move(model));
      case 7:
      case 8:
        return use_front(local, model);
      case 9:
        return update_and_throw(key, local);
      case 10:
        return grow_row_under_guard(local, model);
      case 11:
        row_.update([](std::vector<Job>& row) { shorten(row); });
        return shorten(model_row_);
      default:
        return edit(locals_[0], locals_[1]), edit(model_locals_[0], model_locals_[1]);
    }
  }
  void edit_under_guard(int key, Job& local, ModelJob& model) {
    if (auto guard = map_.find_for_write(key)) {
      edit(*guard, local);
      edit(model_map_[key], model);
    } else {
      guard.assign(Job(std::move(local)));
      model_map_[key] = std::move(model);
    }
  }
  void use_front(Job& local, ModelJob& model) {
    if (model_queue_.empty()) return;
    queue_.update(0, [&](Job& job) { edit(job, local); });
    edit(model_queue_.front(), model);
    if (dice_.one_in(3)) return swap(local, queue_.front()), std::swap(model, model_queue_.front());
    local = *queue_.pop_front();
    model = std::move(model_queue_.front());
    model_queue_.pop_front();
  }
  void update_and_throw(int key, Job& local) {
    Job outside;
    const auto undone = [&](Job& job) {
      if (edit_ != 7) edit(job, outside);  // `swap` takes the object at once, and so doubles it.
      if (number_ % 4 == 0) job = std::move(local);
      throw std::runtime_error("undone");
    };
    EXPECT_THROW(map_.update(key, undone), std::runtime_error);
  }
  void grow_row_under_guard(Job& local, ModelJob& model) {
    auto guard = row_.write();
    if (!model_row_.empty()) {
      const std::uint64_t at = dice_.below(model_row_.size());
      edit((*guard)[at], local);
      edit(model_row_[at], model);
    }
    model_row_.resize(dice_.below(8));
    guard.resize(model_row_.size());
  }
  static void shorten(auto& row) {
    std::ranges::reverse(row);
    if (!row.empty()) row.erase(row.begin());
    row.shrink_to_fit();
  }

  Heap& heap_;
  Dice dice_;
  std::uint64_t edit_ = 0;
  int number_ = 0;

  HashMap<int, Job> map_ = heap_.root<HashMap<int, Job>>("map");
  Queue<Job> queue_ = heap_.root<Queue<Job>>("queue");
  Ptr<std::vector<Job>> row_ = heap_.root<std::vector<Job>>("row");
  std::array<Job, 3> locals_;

  std::set<int> live_;
  std::map<int, ModelJob> model_map_;
  std::deque<ModelJob> model_queue_;
  std::vector<ModelJob> model_row_;
  std::array<ModelJob, 3> model_locals_;
};
// NOLINTEND(bugprone-use-after-move)

class FieldsModelTest : public SmallHeapTest, public ::testing::WithParamInterface<int> {};

TEST_P(FieldsModelTest, NothingDanglesAndNothingIsLeftToCollect) {
  {
    World world(heap(), GetParam());
    for (int step = 1; step <= 3000 && !HasFailure(); ++step) {
      SCOPED_TRACE(step);
      world.step();
      if (step % 20 == 0) world.check();
    }
  }
  close_heap();
  EXPECT_EQ(Heap::collect("test", {}, kNoPointersElsewhere), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FieldsModelTest, ::testing::Range(1, 4));

}  // namespace
}  // namespace farheap::testing::fields_model

// Inside a rearrangement, claims stay with the sequence, whichever call moves its elements.
#include <functional>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "farheap/shared_ptr.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::rearranged_owners {
namespace {

struct PackedJob {
  int number = 0;
  UniqueField<int> payload;
};
struct NamedJob {
  int number = 0;
  SharedField<int> payload;
  std::string name{};
};

template <class Job>
class RearrangedOwnersTest : public SmallHeapTest {
 protected:
  static constexpr int kJobs = 4;
  using Exchange = std::function<void(Vector<Job>&, int index, Job& local)>;

  Job job(int number) {
    if constexpr (detail::Packed<Job>) {
      return {number, make_unique<int>(heap(), number)};
    } else {
      return {number, make_shared<int>(heap(), number)};
    }
  }
  Vector<Job> filled() {
    auto jobs = heap().template root<Vector<Job>>("jobs");
    jobs.clear();
    for (int i = 0; i < kJobs; ++i) jobs.push_back(job(i));
    heap().flush();
    return jobs;
  }
  static std::vector<Exchange> exchanges() {
    std::vector<Exchange> all{[](Vector<Job>& jobs, int i, Job& local) { swap(local, jobs[i]); },
                              [](Vector<Job>& jobs, int i, Job& local) {
                                jobs.update(i, [&](Job& stored) {
                                  Job old = std::move(stored);
                                  stored = std::move(local);
                                  local = std::move(old);
                                });
                              }};
    if constexpr (detail::Packed<Job>) {
      all.emplace_back([](Vector<Job>& jobs, std::uint64_t i, Job& local) {
        jobs.update_chunks({i, i + 1}, [&](std::span<Job> run) { std::swap(run[0], local); });
      });
    }
    return all;
  }
  void expect_whole(const Vector<Job>& jobs, const std::vector<int>& numbers) {
    heap().flush();
    for (int i = 0; i < kJobs; ++i) {
      const Job stored = jobs.at(i);
      EXPECT_EQ(stored.number, numbers[i]);
      EXPECT_TRUE(stored.payload.exists() && stored.payload.load() == numbers[i]) << i;
    }
  }
};

using Jobs = ::testing::Types<PackedJob, NamedJob>;
TYPED_TEST_SUITE(RearrangedOwnersTest, Jobs);

TYPED_TEST(RearrangedOwnersTest, AnElementThatPassesThroughALocalKeepsItsObject) {
  for (const auto& exchange : this->exchanges()) {
    auto jobs = this->filled();
    const auto rotate = [&](bool fails) {
      TypeParam carried;
      for (int i = 0; i < this->kJobs; ++i) exchange(jobs, i, carried);
      if (fails) throw std::range_error("undo");
      jobs.store(0, std::move(carried));
    };
    EXPECT_THROW(jobs.rearrange([&] { rotate(true); }), std::range_error);
    this->expect_whole(jobs, {0, 1, 2, 3});
    jobs.rearrange([&] { rotate(false); });
    this->expect_whole(jobs, {3, 0, 1, 2});
    jobs.clear();
    EXPECT_EQ(this->heap().objects().count(), 0U);
  }
}

TYPED_TEST(RearrangedOwnersTest, AnUpdateThatDropsAFieldIsUndoneWithItsObject) {
  auto jobs = this->filled();
  const auto drop = [&] { jobs.update(1, [](TypeParam& stored) { stored.payload.reset(); }); };
  EXPECT_THROW(jobs.rearrange(drop), UsageError);
  this->expect_whole(jobs, {0, 1, 2, 3});
}

TYPED_TEST(RearrangedOwnersTest, ALocalThatOwnsAnObjectIsRefusedAndKeepsIt) {
  std::vector ways_in{this->exchanges().front()};
  ways_in.emplace_back([](auto& jobs, int i, auto& local) { jobs.store(i, std::move(local)); });
  ways_in.emplace_back([](auto& jobs, int i, auto& local) {
    jobs.update(i, [&](TypeParam& stored) { stored = std::move(local); });
  });
  if constexpr (detail::Packed<TypeParam>) {
    ways_in.emplace_back([](auto& jobs, std::uint64_t i, auto& local) {
      jobs.update_chunks({i, i + 1}, [&](auto run) { run[0] = std::move(local); });
    });
  }
  for (const auto& put_in : ways_in) {
    auto jobs = this->filled();
    TypeParam owner = this->job(9);
    EXPECT_THROW(jobs.rearrange([&] { put_in(jobs, 0, owner); }), UsageError);
    this->expect_whole(jobs, {0, 1, 2, 3});
    ASSERT_TRUE(owner.payload && owner.payload.exists()) << &put_in - ways_in.data();
    jobs.store(0, std::move(owner));
    this->expect_whole(jobs, {9, 1, 2, 3});
  }
}

}  // namespace
}  // namespace farheap::testing::rearranged_owners

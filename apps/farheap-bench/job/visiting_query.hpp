// One of the main job's queries, as rounds of a pipeline's visits.
#pragma once

#include <array>
#include <cstdint>
#include <exception>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/pipeline.hpp"
#include "job/checker.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {

struct CheckingVisitor {
  /// It takes the key's rank, and brings back the value's first byte.
  using Note = std::uint64_t;

  static Note first_byte(std::span<const char> value) {
    return value.empty() ? 0 : static_cast<unsigned char>(value.front());
  }
  void read(std::uint64_t key, std::string_view value, Note& note) const {
    checker->read(std::exchange(note, first_byte(value)), key, value);
  }
  void update(std::uint64_t key, std::span<char> value, Note& note) const noexcept {
    checker->modify(std::exchange(note, first_byte(value)), key, value);
  }
  void prefetch(Note rank, bool writes) const noexcept { checker->prefetch(rank, writes); }

  Checker* checker;
};

class VisitingQuery {
 public:
  using Visit = Pipeline<std::uint64_t, std::string, CheckingVisitor>::Visit;
  using Room = std::array<Visit, kKeysPerQuery>;

  VisitingQuery() = default;
  VisitingQuery(const Traffic& traffic, std::uint64_t seed)
      : traffic_(&traffic), random_(seed), rounds_left_(traffic.rounds()) {}

  bool is_over() const { return rounds_left_ == 0; }
  std::span<Visit> draw_round(Room& room) {
    const std::span visits = std::span(room).first(kKeysPerQuery / traffic_->rounds());
    for (Visit& visit : visits) {
      const auto [rank, write] = traffic_->draw(random_);
      visit = {.key = Checker::key_of(rank), .note = rank, .writes = write};
    }
    return visits;
  }
  void end_round(std::span<const Visit> visits, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
    std::uint64_t digest = 0;
    for (const Visit& visit : visits) {
      digest += visit.note;
      if (visit.outcome != VisitOutcome::kVisited)
        traffic_->checker().missing(Checker::rank_of(visit.key));
    }
    if (--rounds_left_ != 0) random_ = Random(random_.next() + digest);
  }

 private:
  const Traffic* traffic_ = nullptr;
  Random random_{0};
  std::size_t rounds_left_ = 0;
};

}  // namespace farheap::bench

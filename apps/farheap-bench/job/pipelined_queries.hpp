// The main job's queries, through a farheap `Pipeline`.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/pipeline.hpp"
#include "job/checker.hpp"
#include "job/query_line.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {

class PipelinedQueries final : public QueryLine {
 public:
  PipelinedQueries(const HashMap<std::uint64_t, std::string>& table, const Traffic& traffic,
                   Done done)
      : pipeline_(table, {&traffic.checker()}), traffic_(traffic), done_(std::move(done)) {}

  void start(std::uint64_t seed, const QueryTimes& times) override;
  bool poll() override { return pipeline_.poll(); }
  void wait() override { pipeline_.wait(); }
  std::size_t in_progress() const override { return pipeline_.in_progress(); }

 private:
  struct Check {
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
  using Visit = Pipeline<std::uint64_t, std::string, Check>::Visit;
  struct Query {
    QueryTimes times;
    Random random{0};
    std::size_t rounds_left = 0;
  };

  void start_round(Query& query);
  void end_round(Query& query, std::span<const Visit> visits);

  Pipeline<std::uint64_t, std::string, Check> pipeline_;
  const Traffic& traffic_;
  Done done_;
  std::deque<Query> queries_;
  std::vector<Query*> idle_;
};

}  // namespace farheap::bench

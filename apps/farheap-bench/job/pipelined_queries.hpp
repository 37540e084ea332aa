// The main job's queries, through a farheap `Pipeline`.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "farheap/pipeline.hpp"
#include "job/query_line.hpp"
#include "job/traffic.hpp"
#include "job/visiting_query.hpp"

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
  struct Query {
    QueryTimes times;
    VisitingQuery rounds;
  };

  void start_round(Query& query);

  Pipeline<std::uint64_t, std::string, CheckingVisitor> pipeline_;
  const Traffic& traffic_;
  Done done_;
  std::deque<Query> queries_;
  std::vector<Query*> idle_;
};

}  // namespace farheap::bench

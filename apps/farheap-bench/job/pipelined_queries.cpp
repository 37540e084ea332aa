#include "job/pipelined_queries.hpp"

#include <exception>

namespace farheap::bench {

void PipelinedQueries::start(std::uint64_t seed, const QueryTimes& times) {
  if (idle_.empty()) idle_.push_back(&queries_.emplace_back());
  Query& query = *idle_.back();
  idle_.pop_back();
  query = {times, {traffic_, seed}};
  start_round(query);
}

void PipelinedQueries::start_round(Query& query) {
  VisitingQuery::Room room{};
  const auto end_round = [this, &query](auto visits, const std::exception_ptr& error) {
    query.rounds.end_round(visits, error);
    if (!query.rounds.is_over()) return start_round(query);
    done_(query.times);
    idle_.push_back(&query);
  };
  pipeline_.start(query.rounds.draw_round(room), end_round);
}

}  // namespace farheap::bench

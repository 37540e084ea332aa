#include "job/pipelined_queries.hpp"

#include <array>
#include <exception>

namespace farheap::bench {

void PipelinedQueries::start(std::uint64_t seed, const QueryTimes& times) {
  if (idle_.empty()) idle_.push_back(&queries_.emplace_back());
  Query& query = *idle_.back();
  idle_.pop_back();
  query = {times, Random(seed), traffic_.rounds()};
  start_round(query);
}

void PipelinedQueries::start_round(Query& query) {
  std::array<Visit, kKeysPerQuery> room{};
  const std::span visits = std::span(room).first(kKeysPerQuery / traffic_.rounds());
  for (Visit& visit : visits) {
    const auto [rank, write] = traffic_.draw(query.random);
    visit = {.key = Checker::key_of(rank), .note = rank, .writes = write};
  }
  pipeline_.start(visits, [this, &query](std::span<Visit> ended, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
    end_round(query, ended);
  });
}

void PipelinedQueries::end_round(Query& query, std::span<const Visit> visits) {
  std::uint64_t digest = 0;
  for (const Visit& visit : visits) {
    digest += visit.note;
    if (visit.outcome != VisitOutcome::kVisited)
      traffic_.checker().missing(Checker::rank_of(visit.key));
  }
  if (--query.rounds_left != 0) {
    query.random = Random(query.random.next() + digest);
    return start_round(query);
  }
  done_(query.times);
  idle_.push_back(&query);
}

}  // namespace farheap::bench

#include "scenarios/chase/records.hpp"

#include <fmt/format.h>

#include "harness/random.hpp"
#include "harness/report.hpp"
#include "job/content.hpp"

namespace farheap::bench {

Ptr<Records::Node> Records::first_of(std::uint64_t index) const {
  const std::uint64_t number = records_[index].first_node;
  return number == 0 ? nullptr : Ptr<Node>({heap_id_, number});
}

std::uint64_t Records::seed_of(std::uint64_t index, std::size_t depth) const {
  return scatter((((index * kNodes) + depth + 1) << 16) + records_[index].writes[depth]);
}

void Records::for_each_index(const Crew& crew, FunctionRef<void(std::uint64_t)> visit) const {
  run_threads(crew.threads, crew.cpus, [&](unsigned thread) {
    const std::uint64_t end = count() * (thread + 1) / crew.threads;
    for (std::uint64_t index = count() * thread / crew.threads; index < end; ++index) visit(index);
  });
}

void Records::prepend(Heap& heap, std::uint64_t index, std::size_t depth) {
  Node node{first_of(index), {}};
  fill_content(node.content, seed_of(index, depth));
  records_[index].first_node = heap.make<Node>(node).id().number;
}

void Records::make(Heap& heap, const Crew& crew, bool apart) {
  heap_id_ = heap.make<Node>().id().heap;
  const std::size_t in_one_pass = apart ? 1 : kNodes;
  for (std::size_t left = kNodes; left > 0; left -= in_one_pass) {
    for_each_index(crew, [&](std::uint64_t index) {
      for (std::size_t i = 1; i <= in_one_pass; ++i) prepend(heap, index, left - i);
    });
  }
  heap.flush();
}

void Records::follow(std::uint64_t rank, unsigned write_bits) {
  constexpr std::uint64_t kPrime = 2654435761;
  follow_at(rank * kPrime % count(), write_bits);
}

void Records::follow_at(std::uint64_t index, unsigned write_bits) {
  constexpr std::uint64_t kComplaintsShown = 10;
  Ptr<Node> at = first_of(index);
  bool is_right = true;
  std::size_t depth = 0;
  for (; at && is_right && depth < kNodes; ++depth) {
    if ((write_bits >> depth & 1) != 0) {
      auto node = at.write();
      const std::uint64_t before = seed_of(index, depth);
      ++records_[index].writes[depth];
      is_right = advance_content(node->content, before, seed_of(index, depth));
      at = node->next;
    } else {
      const auto node = at.read();
      is_right =
          content_matches({node->content.data(), node->content.size()}, seed_of(index, depth));
      at = node->next;
    }
  }
  if ((!is_right || at || depth != kNodes) && wrong_++ < kComplaintsShown) {
    note(fmt::format("WRONG: record {} is stale, torn or misplaced after {} nodes", index, depth));
  }
}

void Records::check_all(const Crew& crew) {
  for_each_index(crew, [&](std::uint64_t index) { follow_at(index, 0); });
}

}  // namespace farheap::bench

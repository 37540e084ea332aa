// The main job's queries, each as a coroutine of a Boost.Asio loop that sleeps between them.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "farheap/hash_map.hpp"
#include "job/query_line.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {

std::unique_ptr<QueryLine> open_event_loop(const HashMap<std::uint64_t, std::string>& table,
                                           const Traffic& traffic, QueryLine::Done done);

}  // namespace farheap::bench

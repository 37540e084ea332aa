// Projection of part of a large object: the same range of bytes from each object that it is fed.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/agent.hpp"
#include "protocol/wire.hpp"

namespace farheap::agents {

inline constexpr std::string_view kSliceAgent = "slice";

/// The range is cut short at the end of the object.
struct SliceArguments {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  FARHEAP_FIELDS(offset, length)
};

/// With these instead, each slice is the object's 64-bit size, and then its first bytes.
struct OutlineArguments {
  std::uint64_t length = 0;
  FARHEAP_FIELDS(length)
};

struct Slice {
  std::string key;
  std::string bytes;
  FARHEAP_FIELDS(key, bytes)
};

using SliceResult = std::vector<Slice>;

std::unique_ptr<Agent> start_slice_agent(std::string_view arguments);

}  // namespace farheap::agents

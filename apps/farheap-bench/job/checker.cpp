#include "job/checker.hpp"

#include <fmt/format.h>

#include "harness/report.hpp"

namespace farheap::bench {

std::string_view Checker::first_value(std::uint64_t key, std::string& buffer) const {
  const std::size_t bytes = size_of(key);
  if (buffer.size() < bytes) buffer.resize(bytes);
  fill_content({buffer.data(), bytes}, seed_of(key, 0));
  return {buffer.data(), bytes};
}

std::uint64_t Checker::settle(std::uint64_t rank, std::string_view value, Version flushed,
                              std::uint64_t writes) {
  const std::uint64_t key = key_of(rank);
  const auto after = [&](std::uint64_t kept) { return static_cast<Version>(flushed + kept); };
  std::uint64_t kept = writes;
  while (kept > 0 && !content_matches(value, seed_of(key, after(kept)))) --kept;
  version_of(rank).store(after(kept));
  read(rank, key, value);
  return kept;
}

void Checker::missing(std::uint64_t rank) {
  complain(fmt::format("key {:#x} (rank {}) is missing", key_of(rank), rank));
}

void Checker::complain(std::string_view what) {
  if (wrong_++ < kComplaintsShown) note(fmt::format("WRONG: {}", what));
}

void Checker::explain(std::uint64_t rank, Version version, std::string_view value) {
  const std::uint64_t key = key_of(rank);
  std::string fault = "is torn, or another key's";
  if (value.size() != size_of(key)) {
    fault = fmt::format("has {} bytes in place of {}", value.size(), size_of(key));
  } else if (wrong() < kComplaintsShown) {
    for (Version other = version + 1; other != version; ++other) {
      if (content_matches(value, seed_of(key, other))) fault = fmt::format("is version {}", other);
    }
  }
  complain(fmt::format("key {:#x} (rank {}) should be at version {}, but {}", key, rank, version,
                       fault));
}

}  // namespace farheap::bench

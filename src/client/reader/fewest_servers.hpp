// Chooses between the copies of a few objects, so that they take few requests.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace farheap::client {

/// With more reads, nearly every server gets a request whatever is chosen.
inline constexpr std::size_t kMostReadsToCombine = 12;

template <class Server>
struct CopyChoice {
  Server usual;
  /// The same, if there is no choice.
  Server other;
};

/// A bit for each read that should go to its other copy. None is set unless that saves a request.
template <class Server>
std::uint32_t reads_to_divert(std::span<const CopyChoice<Server>> reads) {
  const auto those_with = [&](Server CopyChoice<Server>::*copy, Server server) {
    std::uint32_t bits = 0;
    for (std::size_t i = 0; i < reads.size(); ++i) {
      bits |= static_cast<std::uint32_t>(reads[i].*copy == server) << i;
    }
    return bits;
  };
  struct Holder {
    std::uint32_t as_usual;
    std::uint32_t as_either;
  };
  std::array<Holder, 2 * kMostReadsToCombine> holders{};
  std::size_t count = 0;
  int saved = 0;
  for (std::size_t i = 0; i < reads.size(); ++i) {
    for (const Server server : {reads[i].usual, reads[i].other}) {
      const std::uint32_t as_usual = those_with(&CopyChoice<Server>::usual, server);
      const std::uint32_t as_either = as_usual | those_with(&CopyChoice<Server>::other, server);
      if (as_either % (1U << i) == 0) {
        holders[count++] = {as_usual, as_either};
        saved += static_cast<int>(as_usual != 0);
      }
      if (reads[i].other == reads[i].usual) break;
    }
  }
  std::uint32_t diverted = 0;
  for (std::uint32_t left = (1U << reads.size()) - 1; left != 0; --saved) {
    const Holder best = std::ranges::max(std::span(holders).first(count), {}, [&](Holder each) {
      return (16 * std::popcount(each.as_either & left)) + std::popcount(each.as_usual & left);
    });
    diverted |= best.as_either & ~best.as_usual & left;
    left &= ~best.as_either;
  }
  return saved > 0 ? diverted : 0;
}

}  // namespace farheap::client

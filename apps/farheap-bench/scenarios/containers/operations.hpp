// Each container's operations, written once for the far container and its standard counterpart.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "harness/random.hpp"

namespace farheap::bench {

template <class T>
T element_for(std::uint64_t index) {
  if constexpr (std::is_same_v<T, std::string>) {
    return std::string(8 + scatter(index) % 64, 'x');
  } else {
    return scatter(index);
  }
}
inline std::uint64_t digest(std::uint64_t element) { return element; }
inline std::uint64_t digest(const std::string& element) { return element.size(); }

/// A standard container gives nothing back from a pop.
template <class C>
std::uint64_t pop_front(C& container) {
  if constexpr (std::is_void_v<decltype(container.pop_front())>) {
    const std::uint64_t taken = digest(container.front());
    container.pop_front();
    return taken;
  } else {
    return digest(container.pop_front().value());
  }
}

// In all of these, `side.each(name, count, step)` times `step(container, i)` for each i, shared
// among the threads, and `side.locked` does so under a lock where the container needs one.
// `side.whole` times one call on each thread. The results add up to a checksum.

template <class Side>
void time_iteration(Side& side, std::uint64_t size) {
  side.whole("iterate", size, [](const auto& all) {
    std::uint64_t sum = 0;
    for (const auto& element : all) sum += digest(element);
    return sum;
  });
  side.whole("scan()", size, [](const auto& all) {
    std::uint64_t sum = 0;
    if constexpr (requires { all.scan(); }) {
      for (const auto& element : all.scan()) sum += digest(element);
    } else {
      for (const auto& element : all) sum += digest(element);
    }
    return sum;
  });
}

template <class T, class Side>
void time_push_back(Side& side, std::uint64_t size) {
  side.locked("push_back", size, [](auto& all, std::uint64_t i) {
    all.push_back(element_for<T>(i));
    return 0;
  });
}

template <class T, class Side>
void time_vector(Side& side, std::uint64_t size, std::uint64_t probes) {
  time_push_back<T>(side, size);
  side.each("write in order", size, [](auto& all, std::uint64_t i) {
    all[i] = element_for<T>(i);
    return 0;
  });
  side.each("read in order", size, [](const auto& all, std::uint64_t i) { return digest(all[i]); });
  side.each("read at random", probes,
            [size](const auto& all, std::uint64_t i) { return digest(all[scatter(i) % size]); });
  time_iteration(side, size);
  if constexpr (!std::is_same_v<T, std::string>) {
    side.whole("sum spans", size, [](const auto& all) {
      std::uint64_t sum = 0;
      const auto add = [&](std::span<const T> run) {
        sum = std::accumulate(run.begin(), run.end(), sum);
      };
      if constexpr (requires { all.for_each_chunk(add); }) {
        all.for_each_chunk(add);
      } else {
        add(all);
      }
      return sum;
    });
  }
  if (side.threads() > 1) return;
  const std::uint64_t sorted = std::min(size, probes);
  side.whole("std::sort", sorted, [sorted](auto& all) {
    const auto sort = [sorted](auto& range) { std::sort(range.begin(), range.begin() + sorted); };
    if constexpr (requires { all.rearrange(sort); }) {
      all.rearrange(sort);
    } else {
      sort(all);
    }
    return digest(std::as_const(all)[sorted / 2]);
  });
  side.whole("sort()", size, [size](auto& all) {
    if constexpr (requires { all.sort(); }) {
      all.sort();
    } else {
      std::sort(all.begin(), all.end());
    }
    return digest(std::as_const(all)[size / 3]);
  });
}

template <class T, class Side>
void time_queue(Side& side, std::uint64_t size) {
  time_push_back<T>(side, size);
  time_iteration(side, size);
  side.locked("pop_front", size, [](auto& all, std::uint64_t) { return pop_front(all); });
  side.locked("push_back and pop_front", size, [](auto& all, std::uint64_t i) {
    all.push_back(element_for<T>(i));
    return pop_front(all);
  });
  side.locked("push_front", size, [](auto& all, std::uint64_t i) {
    all.push_front(element_for<T>(i));
    return 0;
  });
}

/// The counterpart is a hash map, which has no policy to keep.
template <class Side>
void time_cache(Side& side, std::uint64_t size) {
  const auto put = [](auto& cache, std::uint64_t i) {
    if constexpr (requires { cache.put(i, ""); }) {
      cache.put(scatter(i), element_for<std::string>(i));
    } else {
      cache[scatter(i)] = element_for<std::string>(i);
    }
    return 0;
  };
  const auto get = [size](const auto& cache, std::uint64_t i) {
    const std::uint64_t key = scatter(scatter(i) % size);
    if constexpr (requires { cache.get(key); }) {
      return digest(cache.get(key).value());
    } else {
      return digest(std::string(cache.at(key)));
    }
  };
  side.locked("put new", size, put);
  side.locked("put again", size, put);
  side.each("get", size, get);
}

}  // namespace farheap::bench

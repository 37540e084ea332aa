#include "workload/subject.hpp"

#include <utility>
#include <vector>

#include "farheap/detail/map_parts.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {

void Subject::audit(Instant until) {
  constexpr std::size_t kReadsAtOnce = 32;
  std::uint32_t next = 0;
  TaskGroup tasks;
  for (std::size_t i = 0; i < kReadsAtOnce; ++i) {
    tasks.spawn([&] {
      while (next < keys_ && Clock::now() < until && !recorder_.fenced()) read(key_at(next++));
    });
  }
  tasks.wait();
}

void Subject::lies_in(const ObjectSpace& space) {
  recorder_.locate(container_, [&space](Key key) {
    const std::uint32_t index = key.index;
    return shard_holding(space, detail::KeyBytes<std::uint32_t>(index));
  });
}

void Subject::read(Key key) {
  recorder_.call(Call::kRead, key, [&](Token) { return look_up(key); });
}

void Subject::read_long(Key key) {
  recorder_.act(Call::kScan, key, [&](Token token) {
    if (const Seen seen = look_up(key)) recorder_.scanned(token, key, *seen);
  });
}

void Subject::scan(FunctionRef<void(FunctionRef<void(Key, Token)>)> body) {
  recorder_.act(Call::kScan, key_at(0), [&](Token token) {
    std::vector<Token> found(keys_, kAbsent);
    body([&](Key key, Token seen) {
      // A key that is erased and put back may be visited twice, but one value never is.
      const bool wrong = key.index >= keys_ || std::exchange(found[key.index], seen) == seen;
      recorder_.scanned(token, key, wrong ? kTorn : seen);
    });
    for (std::uint32_t index = 0; index < keys_; ++index) {
      if (found[index] == kAbsent) recorder_.scanned(token, key_at(index), kAbsent);
    }
  });
}

std::uint32_t shard_holding(const ObjectSpace& space, std::string_view key) {
  const runtime::Space& objects = unwrap(space);
  return objects.heap().shard_of(objects.hash(key));
}

Token follow(Key key, Ptr<std::string> pointer) {
  try {
    if (!pointer) return kAbsent;
    const auto guard = pointer.read();
    return token_of(key, *guard);
  } catch (const NotFound&) {
    return kDangling;
  }
}

}  // namespace farheap::chaos

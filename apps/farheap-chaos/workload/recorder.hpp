// Makes calls, and records the beginning and the end of each. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "farheap/function_ref.hpp"
#include "history/history.hpp"

namespace farheap::chaos {

/// What a call saw, or nothing if it declined. A call that only writes sees `kAbsent`.
using Seen = std::optional<Token>;

class Recorder {
 public:
  Recorder(History& history, Owner owner) : history_(history), owner_(owner) {}

  /// Runs `body` with the token for anything that it writes. Its exceptions become the outcome.
  Outcome call(Call call, Key key, FunctionRef<Seen(Token)> body);
  /// The same, for a call that sees nothing.
  Outcome act(Call call, Key key, FunctionRef<void(Token)> body);
  /// Records `body` as a span within a call, which gets its exceptions.
  void within(Call call, Key key, FunctionRef<Token()> body);
  /// For the parts of a batch call, which overlap.
  Event begin(Call call, Key key);
  void end(Event event, Outcome outcome);
  /// From inside a `kScan` call, whose token is `scan`.
  void scanned(Token scan, Key key, Token seen);

  /// Says which shard holds each key of a container. Not thread-safe.
  void locate(Container container, std::function<std::uint32_t(Key)> shard_of) {
    locators_[container] = std::move(shard_of);
  }

  Owner owner() const { return owner_; }
  bool fenced() const { return fenced_; }

 private:
  Token detail_of(const std::exception& error, const Event& event) const;

  History& history_;
  Owner owner_;
  std::map<Container, std::function<std::uint32_t(Key)>> locators_;
  std::atomic<bool> fenced_{false};
};

}  // namespace farheap::chaos

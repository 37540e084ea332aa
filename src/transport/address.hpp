// A peer's address as the user wrote it, where the host may be a name whose meaning changes.
//
// Names are looked up on threads of their own, because an event loop must never block. The process
// keeps the last good answer for each, and uses it while the resolver is slow or failing.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "transport/endpoint.hpp"

namespace farheap::transport {

class Address {
 public:
  /// Takes what `Endpoint::parse` does, but looks nothing up. Throws `InvalidArgument`.
  explicit Address(std::string_view text);
  /// Takes a comma-separated list, and waits until one of them is known to lead somewhere. Throws
  /// `InvalidArgument` if none does, or if one is malformed.
  static std::vector<Address> parse_list(std::string_view text);

  const std::string& text() const { return text_; }

 private:
  friend class Lookup;

  std::string text_;
  HostAndPort parts_;
  std::optional<Endpoint> numeric_;
};

/// Finds where an address leads now. Nothing here blocks.
class Lookup {
 public:
  /// How often to ask `is_done`.
  static constexpr Duration kPollPeriod = std::chrono::milliseconds(2);

  explicit Lookup(Address address);

  bool is_done();
  /// Once it is done: empty if the name has never had an address, and then `error` says why.
  const std::optional<Endpoint>& endpoint() const { return endpoint_; }
  const std::string& error() const { return error_; }

 private:
  Address address_;
  Instant started_ = Clock::now();
  std::optional<Endpoint> endpoint_;
  std::string error_;
};

/// It blocks, and throws `InvalidArgument` with the reason if the host has no address.
using Resolver = std::function<Endpoint(const std::string& host)>;
/// Replaces the system's resolver in `Lookup`, or with null restores it.
void set_resolver_for_tests(Resolver resolver);

}  // namespace farheap::transport

#include "transport/address.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "base/fork.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"

namespace farheap::transport {
namespace {

using namespace std::chrono_literals;

// Peers redial many times a second, and should not ask the resolver each time.
constexpr Duration kAnswerLifetime = 500ms;
constexpr Duration kPatienceWithOldAnswer = 250ms;

struct KnownName {
  std::optional<Endpoint> host;
  std::string error;
  bool is_being_asked = false;
  Instant answered_at = Instant::min();
};

struct KnownNames {
  std::mutex mutex;
  std::map<std::string, KnownName> names;
  Resolver resolver;
};

void ask_resolver(KnownNames& known, const std::string& name, const Resolver& resolver) {
  sigset_t signals;  // They belong to the program's own threads.
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::optional<Endpoint> host;
  std::string error;
  try {
    host = resolver ? resolver(name) : Endpoint::of_host(name);
  } catch (const std::exception& failure) {
    error = failure.what();
  }
  const std::lock_guard lock(known.mutex);
  KnownName& entry = known.names[name];
  entry = {host ? host : entry.host, std::move(error), false, Clock::now()};
}

}  // namespace

Address::Address(std::string_view text)
    : text_(text), parts_(HostAndPort::parse(text)), numeric_(Endpoint::of_numeric(parts_)) {}

std::vector<Address> Address::parse_list(std::string_view text) {
  const std::vector<std::string> items =
      absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  if (items.empty()) refuse_address(text, "give at least one HOST:PORT");
  std::vector<Address> addresses;
  for (std::string item : items) {
    absl::StripAsciiWhitespace(&item);
    addresses.emplace_back(item);
  }
  std::vector<Lookup> lookups(addresses.begin(), addresses.end());
  while (true) {
    const auto done = std::count_if(lookups.begin(), lookups.end(), std::mem_fn(&Lookup::is_done));
    if (std::ranges::any_of(lookups,
                            [](const Lookup& each) { return each.endpoint() != std::nullopt; })) {
      return addresses;
    }
    if (done == std::ssize(lookups)) refuse_address(text, lookups.front().error());
    const Uncancellable uncancellable;
    std::this_thread::sleep_for(Lookup::kPollPeriod);
  }
}

Lookup::Lookup(Address address) : address_(std::move(address)), endpoint_(address_.numeric_) {
  if (endpoint_) return;
  auto& known = per_process<KnownNames>();
  const std::lock_guard lock(known.mutex);
  KnownName& entry = known.names[address_.parts_.host];
  if (entry.is_being_asked || started_ < entry.answered_at + kAnswerLifetime) return;
  try {
    std::thread(ask_resolver, std::ref(known), address_.parts_.host, known.resolver).detach();
    entry.is_being_asked = true;
  } catch (const std::system_error& failure) {
    entry.error = failure.what();
  }
}

bool Lookup::is_done() {
  if (endpoint_) return true;
  auto& known = per_process<KnownNames>();
  const std::lock_guard lock(known.mutex);
  const KnownName& entry = known.names[address_.parts_.host];
  if (entry.is_being_asked && !(entry.host && Clock::now() >= started_ + kPatienceWithOldAnswer)) {
    return false;
  }
  if (entry.host) endpoint_ = entry.host->with_port(address_.parts_.port);
  error_ = entry.error;
  return true;
}

void set_resolver_for_tests(Resolver resolver) {
  auto& known = per_process<KnownNames>();
  const std::lock_guard lock(known.mutex);
  known.resolver = std::move(resolver);
  std::erase_if(known.names, [](const auto& entry) { return !entry.second.is_being_asked; });
}

}  // namespace farheap::transport

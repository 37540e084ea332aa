#include "transport/fault_injector.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/fork.hpp"
#include "base/plain_text.hpp"
#include "base/random_id.hpp"
#include "farheap/errors.hpp"
#include "transport/credentials.hpp"
#include "transport/fault_rules.hpp"

namespace farheap::transport {
namespace {

constexpr auto kFilePollInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxHeldSockets = 256;

std::string choose_process_name() {
  const char* given = std::getenv("FARHEAP_NAME");
  if (given == nullptr) {
    // Containers on one host can have the same process ID.
    const std::string ending = fmt::format("-{}-{:06x}", getpid(), random_id() % (1U << 24));
    const std::string name = program_invocation_short_name + ending;
    return is_valid_name(name) ? name : "process" + ending;
  }
  if (is_valid_name(given)) return given;
  throw InvalidArgument(
      fmt::format("FARHEAP_NAME is \"{}\": use 1 to 64 letters, digits, '.', '_' and '-'", given));
}

FaultInjector* make_process_injector() {
  const char* rules = std::getenv("FARHEAP_FAULT_RULES");
  const char* file = std::getenv("FARHEAP_FAULTS");
  auto injector = std::make_unique<FaultInjector>();
  if (file != nullptr) {
    injector->follow_file(file);
  } else if (rules != nullptr) {
    injector->set_rules(rules);
  }
  return injector.release();
}

}  // namespace

/// The thread that re-reads a rules file.
class FaultInjector::Follower {
 public:
  Follower(FaultInjector& injector, std::filesystem::path path)
      : injector_(injector), path_(std::move(path)) {
    reload();
    // The thread inherits this mask, so it never takes a signal that the program is waiting for.
    sigset_t all;
    sigset_t previous;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &previous);
    thread_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
    pthread_sigmask(SIG_SETMASK, &previous, nullptr);
  }

 private:
  void reload() {
    std::string text = read_text(path_);
    if (text == text_) return;
    text_ = std::move(text);
    injector_.set_rules(text_);
  }

  void follow(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kFilePollInterval);
      try {
        reload();
      } catch (const InvalidArgument&) {
        continue;  // The last good rules stay in force.
      }
    }
  }

  FaultInjector& injector_;
  std::filesystem::path path_;
  std::string text_;
  std::jthread thread_;
};

const std::string& process_name() {
  struct Name {
    std::string text = choose_process_name();
  };
  return per_process<Name>().text;
}

FaultInjector& FaultInjector::for_process() {
  // Never destroyed, because other threads may use it while the program exits.
  static FaultInjector* const injector = make_process_injector();
  return *injector;
}

FaultInjector::FaultInjector(std::string name)
    : name_(std::move(name)), rules_(std::make_shared<FaultRules>("")) {}

FaultInjector::~FaultInjector() = default;

void FaultInjector::set_rules(std::string_view text) {
  auto parsed = std::make_shared<const FaultRules>(text);
  const std::scoped_lock lock(mutex_);
  rules_ = std::move(parsed);
  ++generation_;
  close_healed_sockets();
}

void FaultInjector::follow_file(const std::filesystem::path& path) {
  follower_ = std::make_unique<Follower>(*this, path);
}

std::shared_ptr<const FaultRules> FaultInjector::rules() const {
  const std::scoped_lock lock(mutex_);
  return rules_;
}

void FaultInjector::close_when_healed(FileDescriptor socket, std::string peer) {
  const std::scoped_lock lock(mutex_);
  if (held_.size() == kMaxHeldSockets) held_.erase(held_.begin());
  held_.push_back({std::move(socket), std::move(peer)});
  close_healed_sockets();
}

void FaultInjector::close_healed_sockets() {
  std::erase_if(held_, [&](const HeldSocket& held) {
    return !rules_->toward_client(held.peer, name_).blocked;
  });
}

}  // namespace farheap::transport

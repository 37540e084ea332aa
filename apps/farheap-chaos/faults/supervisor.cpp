#include "faults/supervisor.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include <csignal>
#include <thread>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::chaos {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(20);
constexpr auto kRequestPatience = std::chrono::seconds(60);
constexpr int kMostStarts = 5;

}  // namespace

Supervisor::Supervisor(ClientOptions options, std::vector<std::string> environment, Report& report)
    : options_(std::move(options)),
      environment_(std::move(environment)),
      report_(report),
      history_(History::path_for(options_.folder, options_.heap)) {
  options_.owner = 0;
  options_.create = true;
  start();
}

Supervisor::Supervisor(const Supervisor& original, const std::string& clone)
    : options_(original.options_),
      environment_(original.environment_),
      report_(original.report_),
      history_(History::path_for(options_.folder, clone)) {
  options_.heap = clone;
  options_.create = false;
}

std::string Supervisor::name() const { return owner_.name; }

void Supervisor::kill() {
  alive(owner_);  // It may have crashed first.
  owner_.process.reset();
}

void Supervisor::start() {
  // Once the heap exists, a pool that has forgotten it must not get away with making a new one.
  if (options_.create && owner_did(Call::kOpen, owner_started_)) options_.create = false;
  owner_started_ = history_.end();
  closing_ = false;
  owner_.name = fmt::format("client-{}-{}", options_.heap, ++options_.owner);
  cluster::ChildOptions child{
      .command = {std::filesystem::read_symlink("/proc/self/exe"), "client",
                  "--folder=" + options_.folder.string(), "--heap=" + options_.heap,
                  fmt::format("--owner={}", options_.owner),
                  fmt::format("--seed={}", options_.seed),
                  fmt::format("--rate={}", options_.steps_per_s),
                  fmt::format("--bulk={}", options_.bulk.bytes),
                  fmt::format("--bulk-rate={}", options_.bulk.accesses_per_s),
                  fmt::format("--bulk-threads={}", options_.bulk.threads),
                  fmt::format("--create={}", options_.create),
                  fmt::format("--take-over={}",
                              std::exchange(options_.take_over, false) || !deposed_.empty()),
                  fmt::format("--audit-only={}", std::exchange(options_.audit_only, false))},
      .environment = environment_,
      .log_file = options_.folder / (options_.heap + ".log")};
  if (!options_.only.empty()) child.command.push_back("--only=" + options_.only);
  if (std::exchange(options_.ask_for_handover, false))
    child.command.emplace_back("--ask-for-handover=true");
  child.environment.push_back("FARHEAP_NAME=" + owner_.name);
  owner_.process = std::make_unique<cluster::ChildProcess>(child);
}

void Supervisor::close() {
  // Before its first call, it has no handler for the signal.
  closing_ = alive(owner_) && owner_did(Call::kOpen, owner_started_);
  if (closing_) owner_.process->signal(SIGTERM);
}

void Supervisor::prepare_to_leave() { request(kLeaveSignal, Call::kTouch); }

void Supervisor::leave(Duration patience) {
  if (!alive(owner_) || !owner_did(Call::kOpen, owner_started_)) return;
  owner_.process->signal(kLeaveSignal);
  const Instant deadline = Clock::now() + patience;
  std::optional<int> status;
  while (!(status = owner_.process->poll()) && Clock::now() < deadline)
    std::this_thread::sleep_for(kPollInterval);
  if (!status) report_.add(Violation::kHang, owner_.name + " did not exit");
  if (status != 0 && status != EX_IOERR) return kill();
  owner_.process.reset();

  Event flush = history_.at(history_.end() - 1);
  if (flush.call != Call::kFlush || flush.outcome != Outcome::kBegun)
    throw Error(owner_.name + " left without recording it");
  flush.began = history_.end() - 1;
  flush.time = wall_time();
  flush.outcome = status == 0 ? Outcome::kOk : Outcome::kUnavailable;
  history_.append(flush);
}

void Supervisor::pause() {
  if (alive(owner_)) owner_.process->pause();
}

void Supervisor::fork() { request(kForkSignal, Call::kFork); }

void Supervisor::quieten() { request(kQuietSignal, Call::kTouch); }

// An owner that does not answer shows in its history.
void Supervisor::request(int signal, Call answer) {
  if (!alive(owner_) || !owner_did(Call::kOpen, owner_started_)) return;
  Position since = history_.end();
  owner_.process->signal(signal);
  for (const Instant deadline = Clock::now() + kRequestPatience;
       alive(owner_) && !watch_for(answer, since) && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

void Supervisor::resume() {
  // A successor that is still waiting for silence would wait for ever. The next one takes over.
  if (!deposed_.empty() && !owner_did(Call::kOpen, owner_started_)) {
    kill();
    start();
  }
  for (Child& child : deposed_) {
    if (alive(child)) child.process->signal(SIGCONT);
  }
  if (alive(owner_)) owner_.process->signal(SIGCONT);
}

void Supervisor::depose(bool take_over) {
  if (!owner_did(Call::kOpen, owner_started_)) kill();
  Child old = std::move(owner_);
  options_.take_over = take_over;
  start();
  deposed_.push_back(std::move(old));
}

void Supervisor::ask_for_handover() {
  options_.ask_for_handover = true;
  depose(false);
}

bool Supervisor::wait_for_save(Instant deadline) {
  Position since = history_.end();
  for (int starts = 0; Clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    if (!alive(owner_)) {
      if (++starts > kMostStarts) return false;
      start();
    }
    if (!closing_ && watch_for(Call::kProbe, since)) return true;
  }
  return false;
}

bool Supervisor::settle(Instant deadline) {
  if (!wait_for_save(deadline)) {
    report_.add(Violation::kHang, owner_.name + " saved nothing after every fault had ended");
    return false;
  }
  for (Child& child : deposed_) {
    if (wait_for_exit(child, deadline)) continue;
    report_.add(Violation::kHang, child.name + " lost its heap, and was never fenced");
    return false;
  }
  deposed_.clear();
  return true;
}

bool Supervisor::audit(Duration patience) {
  kill();
  options_.audit_only = true;
  start();
  bool ended = false;
  for (bool reading = true; reading && !ended;) {
    const Position since = history_.end();
    ended = wait_for_exit(owner_, Clock::now() + patience);
    reading = owner_did(Call::kRead, since);
  }
  kill();
  return ended;
}

void Supervisor::finish(Duration patience) {
  if (!audit(patience)) report_.add(Violation::kHang, owner_.name + " did not finish reading");
}

bool Supervisor::audit_clone(const std::string& clone, FunctionRef<bool()> make) {
  const Position began = history_.end();
  const WallTime began_us = wall_time();
  if (!make()) return false;
  const Position ended = history_.end();
  Supervisor of_clone(*this, clone);
  for (Position at = of_clone.history_.end(); at < ended; ++at) {
    Event event = history_.at(at);
    event.time = std::min(event.time, began_us);  // Or calls that lose their ends would seem slow.
    const bool may_show = event.outcome == Outcome::kBegun && !lies_within_call(event.call);
    of_clone.history_.append(at < began || may_show ? event : Event{});
  }
  of_clone.finish(kRequestPatience);
  return true;
}

bool Supervisor::alive(Child& child) {
  if (!child.process) return false;
  const std::optional<int> status = child.process->poll();
  if (!status) return true;
  if (*status != 0)
    report_.add(Violation::kCrash, fmt::format("{} ended with status {}", child.name, *status));
  child.process.reset();
  return false;
}

bool Supervisor::owner_did(Call call, Position since) const { return watch_for(call, since); }

bool Supervisor::watch_for(Call call, Position& since) const {
  // An event that is further back than this and still unwritten is a dead or paused process's.
  constexpr Position kMostBeingWritten = 100'000;
  const Position end = history_.end();
  for (Position at = since; at < end; ++at) {
    const Event event = history_.at(at);
    if (event.owner == options_.owner && event.outcome > Outcome::kBegun && event.call == call &&
        (event.outcome == Outcome::kOk || call == Call::kFork)) {
      return true;
    }
    if (at == since && (event.outcome != Outcome::kUnwritten || end - at > kMostBeingWritten))
      ++since;
  }
  return false;
}

bool Supervisor::wait_for_exit(Child& child, Instant deadline) {
  while (alive(child) && Clock::now() < deadline) std::this_thread::sleep_for(kPollInterval);
  return !alive(child);
}

}  // namespace farheap::chaos

#include "harness/child_process.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/system_error.hpp"

namespace farheap::bench {
namespace {

enum class Kind : std::uint8_t { kStart, kRequest, kAnswer, kResult, kBadInput, kFailure };

struct Message {
  Kind kind;
  std::string text;
};

// A peer that has gone shows at the next receive.
void send_message(const FileDescriptor& socket, Kind kind, std::string_view text) {
  const std::array<std::uint64_t, 2> header{static_cast<std::uint64_t>(kind), text.size()};
  ::send(socket.get(), header.data(), sizeof header, MSG_NOSIGNAL);
  ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
}

bool receive_all(const FileDescriptor& socket, void* into, std::size_t bytes) {
  return bytes == 0 || std::cmp_equal(::recv(socket.get(), into, bytes, MSG_WAITALL), bytes);
}

std::optional<Message> receive_message(const FileDescriptor& socket) {
  std::array<std::uint64_t, 2> header{};
  if (!receive_all(socket, header.data(), sizeof header)) return std::nullopt;
  Message message{static_cast<Kind>(header[0]), std::string(header[1], '\0')};
  if (!receive_all(socket, message.text.data(), message.text.size())) return std::nullopt;
  return message;
}

void set_environment(const std::string& lines) {
  for (const absl::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(line, absl::MaxSplits('=', 1));
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the child has one thread yet.
    ::setenv(setting.first.c_str(), setting.second.c_str(), 1);
  }
}

}  // namespace

Report Parent::ask(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  send_message(socket_, Kind::kRequest, request);
  const std::optional<Message> answer = receive_message(socket_);
  if (!answer) throw Error("the benchmark's parent process has gone");
  return Report::parse(answer->text);
}

ChildProcess::ChildProcess(const Body& body) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw_errno("cannot make a socket pair");
  }
  socket_.reset(ends[0]);
  Parent parent{FileDescriptor(ends[1])};
  (void)std::fflush(nullptr);
  pid_ = ::fork();
  if (pid_ < 0) throw_errno("cannot fork");
  if (pid_ > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  socket_.reset();
  ::_exit(run_body(body, parent));
}

int ChildProcess::run_body(const Body& body, Parent& parent) {
  const std::optional<Message> start = receive_message(parent.socket_);
  if (!start) return 1;
  try {
    set_environment(start->text);
    send_message(parent.socket_, Kind::kResult, body(parent).json());
  } catch (const InvalidArgument& error) {
    send_message(parent.socket_, Kind::kBadInput, error.what());
  } catch (const std::exception& error) {
    send_message(parent.socket_, Kind::kFailure, error.what());
  }
  (void)std::fflush(nullptr);
  return 0;
}

Report ChildProcess::run(const std::vector<std::string>& environment, const Answer& answer) {
  send_message(socket_, Kind::kStart, absl::StrJoin(environment, "\n"));
  std::optional<Message> message = receive_message(socket_);
  for (; message && message->kind == Kind::kRequest; message = receive_message(socket_)) {
    Report reply = answer(message->text);
    if (pid_ == 0) return reply;
    send_message(socket_, Kind::kAnswer, reply.json());
  }
  const int status = reap();
  if (message && message->kind == Kind::kBadInput) throw InvalidArgument(message->text);
  if (message && message->kind == Kind::kFailure) throw Error(message->text);
  if (WIFSIGNALED(status)) {
    throw Error(fmt::format("the measured process died of signal {}{}", WTERMSIG(status),
                            WTERMSIG(status) == SIGKILL ? ", probably over its memory cap" : ""));
  }
  if (!message || status != 0) {
    throw ProcessExited(
        fmt::format("the measured process exited with code {}", WEXITSTATUS(status)));
  }
  return Report::parse(message->text);
}

void ChildProcess::kill() {
  if (pid_ <= 0) return;
  ::kill(pid_, SIGKILL);
  reap();
}

int ChildProcess::reap() {
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  return status;
}

}  // namespace farheap::bench

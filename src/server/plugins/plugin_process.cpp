#include "server/plugins/plugin_process.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "agents/registry.hpp"
#include "base/system_error.hpp"
#include "server/net/pacer.hpp"
#include "transport/connection.hpp"

namespace farheap::server {
namespace {

constexpr Duration kLongestAnswer = std::chrono::seconds(10);
/// A longer gap between looks may have been a stop of the whole machine.
constexpr Duration kLongestCountedGap = std::chrono::milliseconds(100);
/// The worker sleeps for this, since the process may need its core.
constexpr timespec kMoment{.tv_nsec = 200'000};
/// No plug-in's code runs within a message, so only a stopped process pauses there.
constexpr timeval kLongestPause{.tv_sec = 1};

auto count_as_delegated() {
  return absl::MakeCleanup([start = Clock::now()] { Pacer::note_delegated(Clock::now() - start); });
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// This process's, with more folders to look for libraries in.
std::vector<std::string> environment_with(const std::string& folders) {
  constexpr std::string_view kName = "LD_LIBRARY_PATH=";
  std::vector<std::string> settings;
  std::string path;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view setting = *each;
    if (setting.starts_with(kName)) {
      path = setting.substr(kName.size());
    } else {
      settings.emplace_back(setting);
    }
  }
  path += folders;
  if (path == folders) path.erase(0, 1);
  if (!path.empty()) settings.push_back(std::string(kName) + path);
  return settings;
}

}  // namespace

PluginProcess::PluginProcess(std::vector<std::string> command, std::span<const PluginFile> files) {
  std::string folders;
  for (const PluginFile& file : files) command.push_back(file.path(folders));
  std::vector<std::string> environment = environment_with(folders);
  const std::vector<char*> words = pointers_to(command);
  const std::vector<char*> settings = pointers_to(environment);

  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw_errno("cannot start a process for plug-ins");
  }
  socket_.reset(ends[0]);
  const FileDescriptor theirs(ends[1]);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket_.get(), SOL_SOCKET, option, &kLongestPause, sizeof kLongestPause);
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), kPluginSocket);
  posix_spawn_file_actions_addclosefrom_np(&actions, kPluginSocket + 1);
  // That is the program that is running, even if an upgrade has replaced its file.
  const int error =
      posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, words.data(), settings.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw_errno("cannot start a process for plug-ins", error);
}

bool PluginProcess::send(PluginOrder order, std::string_view first,
                         std::span<const std::string_view> second) {
  const auto account = count_as_delegated();
  std::vector parts{bytes_of_message(order), first};
  parts.insert(parts.end(), second.begin(), second.end());
  order.first_bytes = first.size();
  for (const std::string_view part : second) order.second_bytes += part.size();
  const bool sent = send_all(socket_.get(), parts);
  if (!sent) end();
  state_ = sent ? State::kBusy : State::kCrashed;
  last_look_ = Clock::now();
  waited_ = {};
  return sent;
}

PluginProcess::State PluginProcess::wait() {
  if (state_ != State::kBusy) return state_;
  const auto account = count_as_delegated();
  pollfd readable{.fd = socket_.get(), .events = POLLIN};
  if (::ppoll(&readable, 1, &kMoment, nullptr) <= 0) {
    const Instant now = Clock::now();
    waited_ += std::min(now - std::exchange(last_look_, now), kLongestCountedGap);
    if (waited_ < kLongestAnswer) return state_;
    end();
    state_ = State::kHung;
    text_ = "the plug-in hung: it gave no answer for 10 s, and its process was ended";
  } else if (receive()) {
    has_answered_ = true;
    return state_ = State::kIdle;
  } else {
    const int status = end();
    state_ = State::kCrashed;
    if (answer_.text_bytes > transport::kMaxFrameBytes) {
      text_ = "the agent's result is over 64 MiB: name fewer objects in one call";
    } else if (WIFSIGNALED(status)) {
      text_ = fmt::format(
          "the plug-in crashed or ran out of memory, and its process ended with signal {}",
          WTERMSIG(status));
    } else {
      text_ = fmt::format("the plug-in's process exited with status {}; see the server's log",
                          WEXITSTATUS(status));
    }
  }
  spdlog::warn("{}", text_);
  return state_;
}

bool PluginProcess::receive() {
  if (!receive_all(socket_.get(), &answer_, sizeof answer_)) return false;
  if (answer_.text_bytes > transport::kMaxFrameBytes) return false;
  if (answer_.text_bytes > 0) text_.reserve(answer_.text_bytes + agents::kResultFramingBytes);
  text_.resize(answer_.text_bytes);
  return receive_all(socket_.get(), text_.data(), text_.size());
}

int PluginProcess::end() {
  if (!socket_) return 0;
  socket_.reset();
  ::kill(pid_, SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(pid_, &status, 0));
  return status;
}

}  // namespace farheap::server

// The worker's side: its plug-in process, and the agents that stand for instances there.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "agents/registry.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "server/net/pacer.hpp"
#include "server/plugins/plugin_channel.hpp"
#include "server/plugins/plugins.hpp"
#include "transport/connection.hpp"

namespace farheap::server {
namespace {

constexpr timeval kLongestAnswer{.tv_sec = 10};

class PluginProcess {
 public:
  explicit PluginProcess(std::vector<std::string> command) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      throw_errno("cannot start a process for plug-ins");
    }
    socket_.reset(ends[0]);
    const FileDescriptor theirs(ends[1]);
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      ::setsockopt(socket_.get(), SOL_SOCKET, option, &kLongestAnswer, sizeof kLongestAnswer);
    }
    std::vector<char*> words;
    words.reserve(command.size() + 1);
    for (std::string& word : command) words.push_back(word.data());
    words.push_back(nullptr);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, theirs.get(), kPluginSocket);
    posix_spawn_file_actions_addclosefrom_np(&actions, kPluginSocket + 1);
    // That is the program that is running, even if an upgrade has replaced its file.
    const int error =
        posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, words.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) throw_errno("cannot start a process for plug-ins", error);
  }
  PluginProcess(const PluginProcess&) = delete;
  PluginProcess& operator=(const PluginProcess&) = delete;
  ~PluginProcess() {
    if (is_running()) end();
  }

  bool is_running() const { return static_cast<bool>(socket_); }
  std::uint64_t new_instance() { return ++instances_; }

  /// Returns the answer's text. Throws `Interrupted` if the process had ended before this order.
  std::string ask(PluginOrder order, std::string_view first,
                  std::span<const std::string_view> second, PluginAnswer& answer) {
    if (!is_running()) throw agents::Interrupted();
    const absl::Cleanup account = [start = Clock::now()] {
      Pacer::note_delegated(Clock::now() - start);
    };
    std::vector parts{bytes_of_message(order), first};
    parts.insert(parts.end(), second.begin(), second.end());
    order.first_bytes = first.size();
    for (const std::string_view part : second) order.second_bytes += part.size();
    if (!send_all(socket_.get(), parts) && has_answered_) {
      end();
      throw agents::Interrupted();
    }
    if (!receive_all(socket_.get(), &answer, sizeof answer)) fail();
    has_answered_ = true;
    if (answer.text_bytes > transport::kMaxFrameBytes) {
      end();
      throw InvalidArgument("the agent's result is over 64 MiB: name fewer objects in one call");
    }
    std::string text;
    if (answer.text_bytes > 0) text.reserve(answer.text_bytes + agents::kResultFramingBytes);
    text.resize(answer.text_bytes);
    if (!receive_all(socket_.get(), text.data(), text.size())) fail();
    if (answer.failed != 0) throw InvalidArgument(text);
    return text;
  }

 private:
  /// Returns its status.
  int end() {
    socket_.reset();
    ::kill(pid_, SIGKILL);
    int status = 0;
    TEMP_FAILURE_RETRY(::waitpid(pid_, &status, 0));
    return status;
  }

  [[noreturn]] void fail() {
    const int status = end();
    const std::string problem =
        WIFSIGNALED(status)
            ? fmt::format("the plug-in crashed or hung, and its process ended with signal {}",
                          WTERMSIG(status))
            : fmt::format("the plug-in's process exited with status {}; see the server's log",
                          WEXITSTATUS(status));
    spdlog::warn("{}", problem);
    throw InvalidArgument(problem);
  }

  FileDescriptor socket_;
  pid_t pid_ = 0;
  bool has_answered_ = false;
  std::uint64_t instances_ = 0;
};

class AgentApart final : public agents::SelectiveAgent {
 public:
  using Kind = PluginOrder::Kind;

  explicit AgentApart(std::shared_ptr<PluginProcess> process)
      : process_(std::move(process)), instance_(process_->new_instance()) {}
  AgentApart(const AgentApart&) = delete;
  AgentApart& operator=(const AgentApart&) = delete;
  ~AgentApart() override {
    try {
      ask(Kind::kDrop);
    } catch (const std::exception&) {
      return;  // The instance has gone with its process.
    }
  }

  void start(std::string_view name, std::string_view arguments) {
    ask(Kind::kStart, name, {&arguments, 1});
  }
  void feed(std::string_view key, std::string_view value) override {
    ask(Kind::kFeed, key, {&value, 1});
  }
  /// The process holds the value and may keep a copy. The result is held on both sides.
  bool feed_stored(std::string_view key, agents::StoredValue& value,
                   agents::MayUse may_use) override {
    if (!may_use(2 * (value.size() + result_bytes()))) return false;
    ask(Kind::kFeed, key, value.stretches());
    return result_bytes() > transport::kMaxFrameBytes || may_use(2 * result_bytes());
  }
  void prefetch(agents::StoredValue& /*value*/) override {}
  std::size_t result_bytes() const override { return answer_.result_bytes; }
  std::string finish() override { return ask(Kind::kFinish); }

 private:
  std::string ask(Kind kind, std::string_view first = {},
                  std::span<const std::string_view> second = {}) {
    return process_->ask({kind, instance_}, first, second, answer_);
  }

  std::shared_ptr<PluginProcess> process_;
  std::uint64_t instance_;
  PluginAnswer answer_;
};

}  // namespace

std::unique_ptr<agents::SelectiveAgent> start_apart(const std::vector<std::string>& command,
                                                    std::span<const PluginFile> files,
                                                    std::string_view name,
                                                    std::string_view arguments) {
  thread_local std::shared_ptr<PluginProcess> process;
  if (!process || !process->is_running()) {
    std::vector<std::string> words = command;
    for (const PluginFile& file : files) words.push_back(file.path());
    process = std::make_shared<PluginProcess>(std::move(words));
  }
  auto agent = std::make_unique<AgentApart>(process);
  agent->start(name, arguments);
  return agent;
}

}  // namespace farheap::server

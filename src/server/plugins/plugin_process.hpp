// A worker's end of one plug-in process. It never waits long for an answer.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "server/plugins/plugin_channel.hpp"
#include "server/plugins/plugin_file.hpp"

namespace farheap::server {

class PluginProcess {
 public:
  enum class State : std::uint8_t { kIdle, kBusy, kCrashed, kHung };

  /// Runs this program with `command` and the files' paths. It is busy until it has loaded them.
  PluginProcess(std::vector<std::string> command, std::span<const PluginFile> files);
  PluginProcess(const PluginProcess&) = delete;
  PluginProcess& operator=(const PluginProcess&) = delete;
  ~PluginProcess() { end(); }

  /// For an idle process. False, and the process is ended, if it does not take the order.
  [[nodiscard]] bool send(PluginOrder order, std::string_view first = {},
                          std::span<const std::string_view> second = {});
  /// Gives a busy process a moment to answer. One that has crashed or hung is ended and logged.
  State wait();

  State state() const { return state_; }
  bool has_answered() const { return has_answered_; }
  const PluginAnswer& answer() const { return answer_; }
  /// The last answer's text, or why the process was ended.
  std::string take_text() { return std::exchange(text_, {}); }

 private:
  bool receive();
  /// Returns its status.
  int end();

  FileDescriptor socket_;
  pid_t pid_ = 0;
  State state_ = State::kBusy;
  bool has_answered_ = false;
  Instant last_look_ = Clock::now();
  Duration waited_{};
  PluginAnswer answer_;
  std::string text_;
};

}  // namespace farheap::server

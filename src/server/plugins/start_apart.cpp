// The worker's side: its plug-in processes, and the agents that stand for instances there.
#include <spdlog/spdlog.h>

#include "agents/registry.hpp"
#include "server/plugins/plugin_process.hpp"
#include "server/plugins/plugins.hpp"
#include "transport/connection.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kMostProcesses = 4;
constexpr Duration kRestartPause = std::chrono::seconds(1);

/// One worker's. Each is lent to one instance at a time.
class PluginProcesses {
 public:
  /// Null while all are lent. The process may still be busy with its start, or its last instance.
  std::unique_ptr<PluginProcess> lend(const std::vector<std::string>& command,
                                      std::span<const PluginFile> files) {
    if (lent_ == kMostProcesses) return nullptr;
    std::unique_ptr<PluginProcess> process;
    if (idle_.empty()) {
      process = start(command, files);
    } else {
      process = std::move(idle_.back());
      idle_.pop_back();
    }
    ++lent_;
    return process;
  }

  /// Null if it is of no more use.
  void take_back(std::unique_ptr<PluginProcess> process) {
    --lent_;
    if (process) idle_.push_back(std::move(process));
  }

  /// Callers ask again every few milliseconds.
  void pause_starts() { next_start_ = Clock::now() + kRestartPause; }

 private:
  std::unique_ptr<PluginProcess> start(const std::vector<std::string>& command,
                                       std::span<const PluginFile> files) {
    if (Clock::now() < next_start_) throw agents::Interrupted();
    try {
      return std::make_unique<PluginProcess>(command, files);
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
      pause_starts();
      throw agents::Interrupted();
    }
  }

  std::vector<std::unique_ptr<PluginProcess>> idle_;
  std::size_t lent_ = 0;
  Instant next_start_;
};

class AgentApart final : public agents::SelectiveAgent {
 public:
  using Kind = PluginOrder::Kind;
  using State = PluginProcess::State;

  AgentApart(std::shared_ptr<PluginProcesses> processes, const std::vector<std::string>& command,
             std::span<const PluginFile> files, std::string_view name, std::string_view arguments)
      : processes_(std::move(processes)),
        command_(command),
        files_(files),
        name_(name),
        arguments_(arguments) {}
  AgentApart(const AgentApart&) = delete;
  AgentApart& operator=(const AgentApart&) = delete;
  ~AgentApart() override {
    if (!process_) return;
    const bool is_usable = process_->state() == State::kIdle && process_->send({Kind::kDrop});
    processes_->take_back(is_usable ? std::move(process_) : nullptr);
  }

  Readiness wait(agents::MayUse may_use) override {
    if (!has_started_ && !start()) return Readiness::kBusy;
    if (process_->state() == State::kIdle) return Readiness::kReady;
    const State state = process_->wait();
    if (state == State::kBusy) return Readiness::kBusy;
    if (state == State::kHung) throw agents::Hung(process_->take_text());
    if (state == State::kCrashed || process_->answer().failed != 0) {
      if (denied_bytes_ == 0) throw InvalidArgument(process_->take_text());
      may_use(denied_bytes_);  // So that the refusal says how much it wants.
      return Readiness::kShortOfMemory;
    }
    denied_bytes_ = 0;
    return result_bytes() > transport::kMaxFrameBytes || may_use(2 * result_bytes())
               ? Readiness::kReady
               : Readiness::kShortOfMemory;
  }

  void feed(std::string_view key, std::string_view value) override {
    send({Kind::kFeed}, key, {&value, 1});
  }
  /// The process holds the value, and may keep a copy if there is room. The result is held on both
  /// sides.
  bool feed_stored(std::string_view key, agents::StoredValue& value,
                   agents::MayUse may_use) override {
    const std::size_t bytes = 2 * (value.size() + result_bytes());
    denied_bytes_ = may_use(bytes) ? 0 : bytes;
    if (denied_bytes_ != 0 && !may_use(bytes - value.size())) return false;
    send({denied_bytes_ == 0 ? Kind::kFeed : Kind::kShow}, key, value.stretches());
    return true;
  }
  void prefetch(agents::StoredValue& /*value*/) override {}
  std::size_t result_bytes() const override {
    return has_started_ ? process_->answer().result_bytes : 0;
  }
  void begin_finish() override { send({Kind::kFinish}); }
  std::string finish() override { return process_->take_text(); }

 private:
  /// Returns whether the order has been sent. Whatever goes wrong before that is not the call's
  /// fault.
  bool start() {
    if (!process_) process_ = processes_->lend(command_, files_);
    const State state = process_ ? process_->wait() : State::kBusy;
    if (state == State::kBusy) return false;
    if (state != State::kIdle) {
      if (!process_->has_answered()) processes_->pause_starts();
      throw agents::Interrupted();
    }
    send({Kind::kStart}, name_, {&arguments_, 1});
    has_started_ = true;
    return true;
  }

  void send(PluginOrder order, std::string_view first = {},
            std::span<const std::string_view> second = {}) {
    if (!process_->send(order, first, second)) throw agents::Interrupted();
  }

  std::shared_ptr<PluginProcesses> processes_;
  const std::vector<std::string>& command_;
  std::span<const PluginFile> files_;
  std::string_view name_;
  std::string_view arguments_;
  std::unique_ptr<PluginProcess> process_;
  bool has_started_ = false;
  std::size_t denied_bytes_ = 0;  // What it would have needed to keep the value that it is shown.
};

}  // namespace

std::unique_ptr<agents::SelectiveAgent> start_apart(const std::vector<std::string>& command,
                                                    std::span<const PluginFile> files,
                                                    std::string_view name,
                                                    std::string_view arguments) {
  thread_local const auto processes = std::make_shared<PluginProcesses>();
  return std::make_unique<AgentApart>(processes, command, files, name, arguments);
}

}  // namespace farheap::server

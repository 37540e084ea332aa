// Agents that give too much, crash, hang, or take their server down.
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "echo_agent.hpp"

namespace {

using farheap::testing::EchoAgent;

class FatalAgent final : public EchoAgent {
 public:
  void feed(std::string_view key, std::string_view value) override {
    if (key == "fatal") ::kill(::getppid(), SIGKILL);
    EchoAgent::feed(key, value);
  }
};

/// Its arguments name the call in which it crashes.
class CrashingAgent final : public EchoAgent {
 public:
  explicit CrashingAgent(std::string_view where) : where_(where) { reach("start"); }
  void feed(std::string_view /*key*/, std::string_view /*value*/) override { reach("feed"); }
  std::string finish() override { return reach("finish"); }

 private:
  std::string reach(std::string_view call) const {
    if (call == where_) static_cast<void>(std::raise(SIGKILL));
    return {};
  }

  std::string where_;
};

/// It makes the file that its arguments name, and hangs until that has gone.
class HangingAgent final : public EchoAgent {
 public:
  explicit HangingAgent(std::string_view file) : file_(file) {}
  void feed(std::string_view key, std::string_view value) override {
    if (key == "fatal") {
      std::ofstream(file_).close();
      while (std::filesystem::exists(file_)) ::usleep(1000);
    }
    EchoAgent::feed(key, value);
  }

 private:
  std::string file_;
};

/// Its result is how readily the kernel would end its process for memory.
class OomScoreAgent final : public EchoAgent {
 public:
  std::string finish() override {
    std::string score;
    std::ifstream("/proc/self/oom_score_adj") >> score;
    return score;
  }
};

std::unique_ptr<farheap::Agent> start_hanging(std::string_view file) {
  return std::make_unique<HangingAgent>(file);
}

std::unique_ptr<farheap::Agent> start_oom_score(std::string_view /*arguments*/) {
  return std::make_unique<OomScoreAgent>();
}

std::unique_ptr<farheap::Agent> start_crashing(std::string_view where) {
  return std::make_unique<CrashingAgent>(where);
}

std::unique_ptr<farheap::Agent> start_fatal(std::string_view /*arguments*/) {
  return std::make_unique<FatalAgent>();
}

}  // namespace

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("echo", EchoAgent::start);
  registrar.add("fatal", start_fatal);
  registrar.add("crash", start_crashing);
  registrar.add("hang", start_hanging);
  registrar.add("oom-score", start_oom_score);
  registrar.add("ignore", [](std::string_view) { return start_crashing("nowhere"); });
}

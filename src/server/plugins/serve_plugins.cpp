// The plug-in process's side: it obeys one order at a time.
#include <absl/base/config.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <new>

#include "agents/registry.hpp"
#include "base/plain_text.hpp"
#include "server/plugins/plugin_channel.hpp"
#include "server/plugins/plugins.hpp"
#include "server/store/memory_budget.hpp"

namespace farheap::server {
namespace {

/// While it lives, the process can take only so much more memory. If `new` wants more, the process
/// ends, since a plug-in that caught the exception might skip the object.
class GrowthLimit {
 public:
  explicit GrowthLimit([[maybe_unused]] std::size_t bytes) {
    ::getrlimit(RLIMIT_DATA, &usual_);
    // A sanitizer cannot outlive a failed allocation.
#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)
    std::istringstream sizes = plain_stream(read_text("/proc/self/statm"));
    std::array<rlim_t, 6> pages{};  // The last is of the data.
    for (rlim_t& each : pages) sizes >> each;
    const rlim_t most = (pages.back() * ::getpagesize()) + bytes;
    const rlimit limit{std::min(most, usual_.rlim_cur), usual_.rlim_max};
    if (sizes) ::setrlimit(RLIMIT_DATA, &limit);
#endif
  }
  GrowthLimit(const GrowthLimit&) = delete;
  GrowthLimit& operator=(const GrowthLimit&) = delete;
  ~GrowthLimit() {
    ::setrlimit(RLIMIT_DATA, &usual_);
    std::set_new_handler(usual_handler_);
  }

 private:
  rlimit usual_{};
  std::new_handler usual_handler_ = std::set_new_handler([] { std::_Exit(ENOMEM); });
};

class Instance {
 public:
  explicit Instance(const std::vector<std::string>& libraries) {
    for (const std::string& library : libraries) registry_.load_plugin(library);
  }

  /// Returns the answer's text.
  std::string obey(const PluginOrder& order, std::string_view texts, PluginAnswer& answer) {
    try {
      return run(order, texts.substr(0, order.first_bytes), texts.substr(order.first_bytes),
                 answer);
    } catch (const std::exception& error) {
      answer.failed = 1;
      return error.what();
    } catch (...) {
      answer.failed = 1;
      return "the agent threw something that is not a std::exception";
    }
  }

 private:
  std::string run(const PluginOrder& order, std::string_view first, std::string_view second,
                  PluginAnswer& answer) {
    switch (order.kind) {
      case PluginOrder::Kind::kStart:
        running_ = registry_.start(first, second);
        break;
      case PluginOrder::Kind::kFeed:
        running_->feed(first, second);
        break;
      case PluginOrder::Kind::kShow: {
        const GrowthLimit limit(running_->result_bytes() + kLargeBufferBytes);
        running_->feed(first, second);
        break;
      }
      case PluginOrder::Kind::kFinish:
        return running_->finish();
      case PluginOrder::Kind::kDrop:
        running_ = nullptr;
        return {};
    }
    answer.result_bytes = running_->result_bytes();
    return {};
  }

  agents::Registry registry_;
  std::unique_ptr<Agent> running_;
};

}  // namespace

void serve_plugins(const std::vector<std::string>& libraries) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // A plug-in that hangs would never see the socket close.
  prctl(PR_SET_NAME, "farheap-plugins");
  // If memory runs out, the kernel ends this process and not the server, however large that is.
  std::ofstream("/proc/self/oom_score_adj") << "1000";
  tune_allocator();
  Instance instance(libraries);
  const PluginAnswer loaded;
  if (!send_all(kPluginSocket, std::array{bytes_of_message(loaded)})) return;
  for (PluginOrder order; receive_all(kPluginSocket, &order, sizeof order);) {
    std::string texts(order.first_bytes + order.second_bytes, '\0');
    if (!receive_all(kPluginSocket, texts.data(), texts.size())) return;
    PluginAnswer answer;
    const std::string text = instance.obey(order, texts, answer);
    answer.text_bytes = text.size();
    if (!send_all(kPluginSocket, std::array{bytes_of_message(answer), std::string_view(text)}))
      return;
  }
}

}  // namespace farheap::server

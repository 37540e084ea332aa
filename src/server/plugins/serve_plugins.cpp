// The plug-in process's side: it obeys one order at a time.
#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <map>

#include "agents/registry.hpp"
#include "server/plugins/plugin_channel.hpp"
#include "server/plugins/plugins.hpp"
#include "server/store/memory_budget.hpp"

namespace farheap::server {
namespace {

class Instances {
 public:
  explicit Instances(const std::vector<std::string>& libraries) {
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
        running_[order.instance] = registry_.start(first, second);
        break;
      case PluginOrder::Kind::kFeed:
        running_.at(order.instance)->feed(first, second);
        break;
      case PluginOrder::Kind::kFinish:
        return running_.at(order.instance)->finish();
      case PluginOrder::Kind::kDrop:
        running_.erase(order.instance);
        return {};
    }
    answer.result_bytes = running_.at(order.instance)->result_bytes();
    return {};
  }

  agents::Registry registry_;
  std::map<std::uint64_t, std::unique_ptr<Agent>> running_;
};

}  // namespace

void serve_plugins(const std::vector<std::string>& libraries) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // A plug-in that hangs would never see the socket close.
  prctl(PR_SET_NAME, "farheap-plugins");
  tune_allocator();
  Instances instances(libraries);
  for (PluginOrder order; receive_all(kPluginSocket, &order, sizeof order);) {
    std::string texts(order.first_bytes + order.second_bytes, '\0');
    if (!receive_all(kPluginSocket, texts.data(), texts.size())) return;
    PluginAnswer answer;
    const std::string text = instances.obey(order, texts, answer);
    answer.text_bytes = text.size();
    if (!send_all(kPluginSocket, std::array{bytes_of_message(answer), std::string_view(text)}))
      return;
  }
}

}  // namespace farheap::server

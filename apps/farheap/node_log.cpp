#include "node_log.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <exception>
#include <future>

#include "commands.hpp"

namespace farheap::cli {
namespace {

constexpr std::size_t kQueuedLines = 4096;
constexpr Duration kLastLinesPatience = std::chrono::seconds(2);

}  // namespace

NodeLog::NodeLog() : writer_(std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1)) {
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      "farheap", std::make_shared<spdlog::sinks::stderr_sink_mt>(), writer_,
      spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
}

NodeLog::~NodeLog() {
  const auto written = std::async(std::launch::async, [this] { writer_.reset(); });
  if (written.wait_for(kLastLinesPatience) == std::future_status::ready) return;
  std::_Exit(std::uncaught_exceptions() > 0 ? kExitFailed : kExitOk);
}

}  // namespace farheap::cli

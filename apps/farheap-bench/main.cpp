// farheap-bench: parses the command line, runs one scenario and prints its report.
#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <exception>
#include <string>
#include <string_view>
#include <variant>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "harness/scenario.hpp"
#include "job/warm_up.hpp"

namespace farheap::bench {
namespace {

class AddOption {
 public:
  AddOption(CLI::App& command, const Flags::Flag& flag) : command_(command), flag_(flag) {}

  void operator()(bool* value) const { command_.add_flag(flag_.name, *value, flag_.help); }
  void operator()(Duration* value) const {
    parsed("TIME", format_duration(*value),
           [value](const std::string& text) { *value = parse_duration(text); });
  }
  void operator()(Flags::Bytes bytes) const {
    parsed("SIZE", format_bytes(*bytes.count),
           [bytes](const std::string& text) { *bytes.count = parse_bytes(text); });
  }
  template <class T>
  void operator()(T* value) const {
    CLI::Option* option = command_.add_option(flag_.name, *value, flag_.help);
    option->capture_default_str();
    if constexpr (std::is_arithmetic_v<T>) {
      option->check([](const std::string& text) {
        return text.starts_with('-') ? "cannot be negative" : "";
      });
    }
  }

 private:
  void parsed(const char* type, const std::string& usual,
              const std::function<void(const std::string&)>& store) const {
    command_.add_option_function<std::string>(flag_.name, store, flag_.help)
        ->type_name(type)
        ->default_str(usual);
  }

  CLI::App& command_;
  const Flags::Flag& flag_;
};

int run(int argc, char** argv) {
  CLI::App app("Benchmarks for farheap. Each starts its own pool and prints JSON last.");
  app.require_subcommand(0, 1);
  const Flags::Flag warm_up{
      "--longest-warm-up", &longest_warm_up(),
      "For tests: cuts the warm-up of local memory short, and spoils figures"};
  std::visit(AddOption(app, warm_up), warm_up.target);
  std::ranges::sort(scenarios(), {},
                    [](const ScenarioEntry& entry) { return std::string_view(entry.name); });
  for (const ScenarioEntry& entry : scenarios()) {
    Flags flags;
    entry.scenario->declare(flags);
    CLI::App* command = app.add_subcommand(entry.name, entry.summary);
    for (const Flags::Flag& flag : flags.all) std::visit(AddOption(*command, flag), flag.target);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& asked_for_help) {
    return app.exit(asked_for_help);
  }

  const auto chosen = std::ranges::find_if(
      scenarios(), [&](const ScenarioEntry& entry) { return app.got_subcommand(entry.name); });
  if (chosen == scenarios().end()) throw InvalidArgument("name a scenario; --help lists them");
  const Report report = Report().set("scenario", chosen->name).merge(chosen->scenario->run());
  fmt::print("{}\n", report.json());
  if (report.number("wrong") == 0) return 0;
  (void)std::fflush(stdout);
  note(fmt::format("farheap-bench: {} wrong answers", report.number("wrong")));
  return 1;
}

}  // namespace
}  // namespace farheap::bench

int main(int argc, char** argv) {
  try {
    return farheap::bench::run(argc, argv);
  } catch (const std::exception& error) {
    farheap::bench::note(fmt::format("farheap-bench: {}", error.what()));
    fmt::print("{}\n", farheap::bench::Report().set("error", error.what()).json());
    return 2;
  }
}

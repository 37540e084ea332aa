// farheap-chaos: runs clients while things fail, and checks what they saw against the promises.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <filesystem>

#include "base/random_id.hpp"
#include "base/units.hpp"
#include "check/check.hpp"
#include "farheap/errors.hpp"
#include "faults/scenarios.hpp"
#include "history/history.hpp"
#include "run.hpp"
#include "workload/published.hpp"

namespace farheap::chaos {
namespace {

constexpr int kViolated = 1;
constexpr int kFailed = 2;

void add_size(CLI::App& command, const char* name, std::uint64_t& bytes, const char* help) {
  command.add_option_function<std::string>(
      name, [&bytes](const std::string& text) { bytes = parse_bytes(text); }, help);
}

void add_workload_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--seed", options.seed, "Chooses the calls and the faults");
  command.add_option("--only", options.only, "Use just this container")
      ->check(CLI::IsMember(container_names()));
  command.add_option("--rate", options.steps_per_s, "Steps a second for each client")
      ->check(CLI::Range(100, 10'000'000));
  add_size(command, "--bulk", options.bulk.bytes, "Adds a map of this size, such as 2GiB");
  command.add_option("--bulk-rate", options.bulk.accesses_per_s, "Its accesses a second")
      ->check(CLI::Range(1000, 1'000'000'000));
  command.add_option("--bulk-threads", options.bulk.threads, "The threads that query it")
      ->check(CLI::Range(1, 256));
  command.add_option("--heap", options.heap, "What the heaps' names start with")
      ->check([](const std::string& name) {
        return name.find_first_of("/.*; \t\n") == std::string::npos
                   ? ""
                   : "use letters, digits, - and _";
      });
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_workload_options(command, options.client);
  command.add_option("--seconds", options.seconds, "How long to keep starting faults");
  command.add_option("--clients", options.clients, "Heaps, each with one owner at a time")
      ->check(CLI::Range(1, 64));
  command
      .add_option(
          "--folder", options.client.folder,
          "A new folder for histories and logs (default: a temporary one, kept after a violation)")
      ->check(CLI::NonexistentPath);
}

int conclude(const std::filesystem::path& folder, Report report) {
  check_folder(folder, report);
  for (const std::string& example : report.examples) fmt::print("{}\n", example);
  if (report.violations() != 0) fmt::print("The histories and logs are in {}\n", folder.string());
  fmt::print("{}\n", report.json());
  if (report.violations() == 0) return 0;
  (void)std::fflush(stdout);
  fmt::print(stderr, "farheap-chaos: {} violations, such as {}\n", report.violations(),
             report.examples.at(0));
  return kViolated;
}

int run_and_check(RunOptions options, void (*run)(const RunOptions&, Report&)) {
  std::filesystem::path& folder = options.client.folder;
  const bool temporary = folder.empty();
  if (temporary)
    folder =
        std::filesystem::temp_directory_path() / fmt::format("farheap-chaos-{:x}", random_id());
  std::filesystem::create_directories(folder);
  Report report;
  run(options, report);
  const int status = conclude(folder, report);
  if (temporary && status == 0) std::filesystem::remove_all(folder);
  return status;
}

void show(const std::filesystem::path& file, Position position) {
  const History history(file);
  if (position == 0 || position >= history.end())
    throw InvalidArgument("the history has no such event");
  const Key key = history.at(position).key;
  for (Position at = 1; at <= position; ++at) {
    const Event event = history.at(at);
    const bool bears = event.call == Call::kOpen || event.call == Call::kFlush ||
                       event.key.packed() == key.packed();
    if (bears && event.outcome > Outcome::kBegun) fmt::print("{}\n", describe(at, event));
  }
}

int run_command(int argc, char** argv) {
  RunOptions options;
  ClientOptions& client = options.client;
  CLI::App app(
      "Runs clients against a pool of its own while things fail, and checks what they saw.");
  app.option_defaults()->always_capture_default();
  add_run_options(app, options);
  app.add_option("--servers", options.servers)->check(CLI::Range(3, 64));
  app.add_option("--scenario", options.scenario, "Play only this one")
      ->check(CLI::IsMember(scenario_names()));
  app.add_option("--readers", options.readers,
                 "Processes that read a table, which another keeps publishing")
      ->check(CLI::Range(0, 64));
  add_size(app, "--capacity", options.capacity_bytes,
           "Of each server, such as 32MiB, to run in a full pool");
  add_size(app, "--server-memory", options.server_memory_bytes,
           "Each server's memory limit (default: the bound for its capacity)");
  app.add_option("--racks", options.racks, "Deal the servers among so many failure domains")
      ->check(CLI::Range(3, 64));
  app.add_flag("--all-scenarios", options.all_scenarios,
               "Also play handovers, clones and an operator's mistakes");
  app.add_flag("--disk", options.disk, "Give the servers disks, and make every kill a power cut");
  app.add_flag("--flash", options.flash, "Spill every value to flash that fails and stalls");
  add_size(app, "--flash-file-size", options.flash_file_bytes, "Such as 1MiB, to keep it full");
  app.add_flag("--lose-two", options.lose_two, "End by killing two servers at once")
      ->excludes("--disk");

  CLI::App* work = app.add_subcommand(
      "work", "Run and check clients on the pool in FARHEAP_POOL; fault only the clients");
  add_run_options(*work, options);

  CLI::App* check = app.add_subcommand("check", "Check the histories in a folder");
  check->add_option("folder", client.folder)->required()->check(CLI::ExistingDirectory);

  std::filesystem::path file;
  Position position = 0;
  CLI::App* trace = app.add_subcommand("show", "Print the calls that led up to one event");
  trace->add_option("history", file)->required()->check(CLI::ExistingFile);
  trace->add_option("position", position)->required();

  CLI::App* owner = app.add_subcommand("client", "Be one owner of a heap")->group("");
  add_workload_options(*owner, client);
  owner->add_option("--folder", client.folder)->required();
  owner->add_option("--owner", client.owner);
  owner->add_option("--create", client.create);
  owner->add_option("--take-over", client.take_over);
  owner->add_option("--ask-for-handover", client.ask_for_handover);
  owner->add_option("--audit-only", client.audit_only);

  std::string name;
  CLI::App* publisher = app.add_subcommand("publisher", "Publish a table for ever")->group("");
  CLI::App* reader = app.add_subcommand("reader", "Read that table for ever")->group("");
  for (CLI::App* command : {publisher, reader}) {
    command->add_option("--folder", client.folder)->required();
    command->add_option("--name", name)->required();
    command->add_option("--seed", client.seed);
  }

  app.require_subcommand(0, 1);
  CLI11_PARSE(app, argc, argv);
  if (*check) return conclude(client.folder, {});
  if (*trace) {
    show(file, position);
  } else if (*owner) {
    run_client(client);
  } else if (*publisher || *reader) {
    (*reader ? run_reader : run_publisher)(client.folder, name, client.seed);
  } else {
    return run_and_check(options, *work ? run_workload : run_with_faults);
  }
  return 0;
}

}  // namespace
}  // namespace farheap::chaos

int main(int argc, char** argv) try {
  return farheap::chaos::run_command(argc, argv);
} catch (const std::exception& error) {
  std::cerr << "farheap-chaos: " << error.what() << '\n';
  return farheap::chaos::kFailed;
}

#include "program_sim/run/seed.hpp"

#include <fmt/ranges.h>

#include <cstdio>
#include <cstdlib>
#include <ranges>

#include "base/pause_point.hpp"
#include "program_sim/run/program.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr Duration kLongestRun = 180s;

struct Runs {
  std::uint64_t most = 0;
  std::uint64_t mean_steps = 0;
};

Plan choose_plan(World& world, const char* only_mix) {
  Plan plan{.options = {.pool = coordinator_address(0),
                        .timeout = world.pick<std::chrono::milliseconds>({300ms, 1s})},
            .budget_bytes = 8 * kMiB,
            .flush_odds = world.pick<std::uint64_t>({10, 40, 200}),
            .fault_odds = world.pick<std::uint64_t>({0, 0, 60, 200}),
            .pressure_odds = world.pick<std::uint64_t>({0, 0, 150}),
            .fills_pool = world.one_in(8)};
  if (plan.fills_pool) plan.pressure_odds = 50;
  if (world.one_in(2)) {
    plan = {.options = plan.options,
            .budget_bytes = plan.budget_bytes,
            .flush_odds = 200,
            .races = true};
  }
  if (plan.fault_odds == 0) plan.options.timeout = 30s;
  const auto names = std::views::keys(Mix::makers());
  std::vector<std::string> all(names.begin(), names.end());
  for (const char* name : kMixesOnlyByName) std::erase(all, name);
  std::set<std::string> chosen;
  for (int left = plan.races ? 1 : world.pick<int>({1, 1, 2, 4}); left != 0; --left)
    chosen.insert(world.pick(all));
  if (*only_mix != '\0') chosen = {only_mix};
  plan.mixes.assign(chosen.begin(), chosen.end());
  return plan;
}

void start_pool(Simulation& pool, const Plan& plan, bool disks) {
  World& world = pool.world;
  pool.network.set_weather({.latency = world.pick<Duration>({20us, 100us, 1ms}),
                            .spike = world.pick<Duration>({0ms, 10ms}),
                            .datagram_mishap_percent = world.pick<std::uint64_t>({0, 0, 5})});
  pool.start({.servers = plan.fills_pool ? 2 : 2 + world.below(3),
              .shards = 1 + static_cast<std::uint32_t>(world.below(8)),
              .capacity_bytes = plan.fills_pool ? 4 * kMiB : 256 * kMiB,
              .page_bytes = world.pick<std::size_t>({1024, 65536}),
              .disks = disks ? SIZE_MAX : 0});
  world.run_for(3s);
}

void run_programs(Machine& machine, const char* only_mix, Extras extras) {
  const InLibrary as_model(false);
  World& world = machine.world;
  ProgramModel model(world);
  Plan plan = choose_plan(world, only_mix);
  while ((extras.disks && plan.fault_odds == 0) || (extras.storms && plan.fills_pool))
    plan = choose_plan(world, only_mix);
  if (extras.handovers) plan.endings.push_back(Ending::kHandover);
  if (extras.closes) plan.endings.push_back(Ending::kClose);
  if (extras.exits) plan.endings.push_back(Ending::kExit);
  plan.has_storms = extras.storms;
  if (extras.migrations) plan.migration_odds = world.pick<std::uint64_t>({10, 40});
  world.trace("mixes {}{}", plan.mixes, plan.races ? ", racing" : "");
  {
    const Shield in_pool;
    start_pool(machine.pool, plan, extras.disks);
  }
  if (plan.races) machine.threads.use_breakpoints(world.pick<int>({1, 3}));
  model.has_short_timeout = plan.fault_odds != 0;
  Faults faults(machine, plan.options.timeout, model.outage);

  std::size_t runs_ended = 0;
  const auto run = [&](const std::function<void(Program&)>& body) {
    world.trace("the program starts");
    world.after(kLongestRun, [&, before = runs_ended] {
      if (runs_ended == before) model.fail("the program hangs");
    });
    machine.run_program([&] {
      Program program(plan, model, faults);
      body(program);
    });
    ++runs_ended;
    if (const auto status = machine.exit_status()) model.note_exit(*status);
    model.dropped_call.end_all();
    model.migration.end_all();
    model.run = {};
    model.may_have_leaked |= faults.has_blacked_out();
    if (!world.violations().empty()) model.fail("in the pool: " + world.violations().front());
  };

  Runs shape = plan.races ? Runs{2, 600} : world.pick<Runs>({{12, 40}, {4, 160}});
  if (plan.has_storms) shape.most = 2;
  for (std::uint64_t runs = 1 + world.below(shape.most); runs != 0; --runs) {
    const std::uint64_t steps = (shape.mean_steps / 2) + world.below(shape.mean_steps);
    std::optional<std::uint64_t> crash_at_step;
    if (!world.one_in(4)) crash_at_step = world.below(plan.races ? 20 : steps / 2);
    model.may_have_leaked |= crash_at_step.has_value();
    run([&](Program& program) { program.work(steps, crash_at_step); });
  }
  while (!faults.are_over()) machine.threads.sleep(100ms);
  run([](Program& program) { program.audit(); });
  world.trace("the messages' fingerprint is {:x}", world.fingerprint());
}

}  // namespace

void run_seed_and_exit(std::uint64_t seed, const char* only_mix, Extras extras) {
  const PauseAction so_that_pause_points_call("any", [] {});
  Machine machine(seed);
  machine.threads.run([&] {
    run_programs(machine, only_mix, extras);
    std::fflush(stdout);
    std::_Exit(EXIT_SUCCESS);
  });
}

}  // namespace farheap::sim

// A migration that an outage ends can be run again, and leaves no trace on other writes.
#include "farheap/migrate.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::migration_outage {
namespace {

using Field = UniqueField<std::int64_t>;
using Fields = HashMap<int, Field>;
using Successor = HashMap<std::int64_t, Field>;

using MigrationOutage = FaultTest;

TEST_F(MigrationOutage, EndsTheMigrationSoThatItCanBeRepeated) {
  constexpr int kJobs = 20'000;
  start(2);
  open({.timeout = kShortDeadline});
  auto other = heap().root<Fields>("other");
  other.put(0, make_unique<std::int64_t>(heap(), -1));
  for (int key = 0; key < kJobs; ++key)
    heap().root<Fields>("jobs").put(key, make_unique<std::int64_t>(heap(), key));
  const auto migrate = [&](FunctionRef<void()> at_the_end) {
    migrate_root<Fields, Successor>(heap(), "jobs", 1, [&](Fields& old, Successor& fresh) {
      for (const auto& [key, field] : old) fresh.put(key, field);
      at_the_end();
    });
  };
  const auto pause_the_pool = [&] {
    stage().pause(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  };
  EXPECT_THROW(migrate(pause_the_pool), Unavailable);
  stage().heal();
  insist([&] { heap().flush(); });
  EXPECT_THROW(other.put(1, *other.get(0)), UsageError);

  insist([&] { migrate([] {}); });
  std::int64_t whole = 0;
  for (const auto& [key, field] : heap().root<Successor>("jobs"))
    whole += field.load() == key ? 1 : 0;
  EXPECT_EQ(whole, kJobs);
}

}  // namespace
}  // namespace farheap::faults::migration_outage

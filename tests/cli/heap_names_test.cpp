// A heap's name is any bytes, though the operator's calls are JSON.
#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

using HeapNames = ShellTest;

TEST_F(HeapNames, ThatAreNotUtf8WorkInEveryCommand) {
  const std::string name = "caf\xe9";
  const std::string lookalike = "caf\uFFFD";
  for (const std::string& each : {name, lookalike}) {
    Heap made = open_small_heap(each);
    made.root<std::string>("name").store(each);
    made.close();
  }
  const std::string file = pool().folder() / "export";
  for (const Words& command : {Words{"verify", name},
                               {"heap", "export", name, file, "--json"},
                               {"heap", "remove", name},
                               {"heap", "import", file, "--json"}}) {
    const Outcome outcome = farheap(command);
    ASSERT_EQ(outcome.status, 0) << outcome.output;
  }
  EXPECT_EQ(farheap({"heap", "show", name, "--json"}).json()["name_hex"], "636166e9");
  EXPECT_FALSE(farheap({"heap", "show", lookalike, "--json"}).json().contains("name_hex"));
  for (const std::string& each : {name, lookalike}) {
    EXPECT_EQ(open_small_heap(each).root<std::string>("name").load(), each);
  }
}

}  // namespace
}  // namespace farheap::testing

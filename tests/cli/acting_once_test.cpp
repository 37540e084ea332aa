// Commands that overlap others, or are repeated to a new leader, act once and on what was meant.
#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class ActingOnce : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.environment = {"FARHEAP_FAULTS=" + file("faults")}};
  }

  std::string file(const char* name) const { return folder_.path() / name; }

  void set_faults(const std::string& rules) const {
    std::ofstream(file("next")) << rules;
    std::filesystem::rename(file("next"), file("faults"));
  }

  cluster::ChildProcess start(Words arguments) {
    return cluster::ChildProcess({farheap_with(std::move(arguments)),
                                  {"FARHEAP_NAME=operator", "FARHEAP_POOL=" + pool().pool(),
                                   "FARHEAP_SECRET_FILE=" + pool().secret_file()},
                                  file("output")});
  }

 private:
  cluster::ScratchFolder folder_;
};

TEST_F(ActingOnce, ARemovalWhoseAnswerIsLostSparesTheNextHeapOfThatName) {
  fill(10);
  close_heap();
  // Each answer is slow, which leaves time to stop the command before the last.
  set_faults("from=coordinator-0 to=operator delay=500ms");
  std::this_thread::sleep_for(100ms);
  cluster::ChildProcess remove = start({"heap", "remove", "test", "--timeout=60s"});
  pool().wait_until([](const auto& now) { return now.heaps == 0; });
  set_faults("from=coordinator-0 to=operator block");
  fill(20);
  close_heap();
  pool().kill(NodeKind::kCoordinator, 0);
  set_faults("");
  pool().restart(NodeKind::kCoordinator, 0);
  EXPECT_EQ(remove.wait(), 0) << contents_of(file("output"));
  expect_filled(20);
}

TEST_F(ActingOnce, ADrainThatIsCancelledStaysCancelled) {
  fill(100);
  set_faults("between=server-* and=server-* block");
  std::this_thread::sleep_for(100ms);
  const std::string server = pool().address(NodeKind::kServer, 0);
  cluster::ChildProcess drain = start({"server", "drain", server});
  ASSERT_TRUE(eventually([&] { return !contents_of(file("output")).empty(); }));
  ASSERT_EQ(farheap({"server", "drain", "--cancel", server}).status, 0);
  ASSERT_TRUE(eventually([&] { return drain.poll().has_value(); }));
  EXPECT_EQ(drain.wait(), 3);
  EXPECT_THAT(contents_of(file("output")), HasSubstr("cancelled"));
  EXPECT_THAT(pool().status().json, ::testing::Not(HasSubstr(R"("draining":true)")));
}

}  // namespace
}  // namespace farheap::testing

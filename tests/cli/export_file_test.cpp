// The file that `farheap heap export` writes is its own, and nothing else gets into it.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <memory>

#include "cli/shell.hpp"
#include "farheap/export_file.hpp"

namespace farheap::testing {
namespace {

class ExportFile : public ShellTest {
 protected:
  void SetUp() override {
    ShellTest::SetUp();
    fill(100);
    close_heap();
    file = pool().folder() / "export";
    partial = file + ".farheap-partial";
  }

  std::string file;
  std::string partial;
};

TEST_F(ExportFile, NeverTakesThePlaceOfAClosedStandardStream) {
  pool().pause(NodeKind::kCoordinator, 0);  // So that the export waits.
  cluster::ChildProcess process(
      {{"/bin/sh", "-c", R"(exec "$@" 2>&-)", "sh", cluster::sibling_program("farheap"), "heap",
        "export", "test", file, "--timeout=60s", "--pool", pool().pool(), "--secret-file",
        pool().secret_file()},
       {},
       pool().folder() / "output"});
  const std::string standard_error = fmt::format("/proc/{}/fd/2", process.pid());
  ASSERT_TRUE(eventually([&] {
    std::error_code closed;
    return std::filesystem::read_symlink(standard_error, closed) == "/dev/null";
  }));
  pool().resume(NodeKind::kCoordinator, 0);
  EXPECT_EQ(process.wait(), 0);
  EXPECT_EQ(farheap({"heap", "import", file, "copy"}).status, 0);
}

TEST_F(ExportFile, ThatGoesToAClosedStandardOutputFails) {
  const Outcome outcome =
      run({"/bin/sh", "-c", R"(exec "$@" >&-)", "sh", cluster::sibling_program("farheap"), "heap",
           "export", "test", "-", "--pool", pool().pool(), "--secret-file", pool().secret_file()});
  EXPECT_EQ(outcome.status, 3);
  EXPECT_THAT(outcome.output, HasSubstr("cannot write"));
}

TEST_F(ExportFile, FromAnotherKindOfMachineIsRefusedUnlessThatIsIgnored) {
  ASSERT_EQ(farheap({"heap", "export", "test", file}).status, 0);
  const std::string foreign = file + ".foreign";
  {
    using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;
    const File from(std::fopen(file.c_str(), "rbe"), std::fclose);
    const File to(std::fopen(foreign.c_str(), "wbe"), std::fclose);
    cli::ExportReader reader(from.get(), file);
    std::vector<cli::AbiTrait> abi = reader.abi();
    ASSERT_FALSE(abi.empty());
    abi.back().value = "8 bytes";
    cli::ExportWriter writer(to.get(), foreign, reader.header(), abi);
    for (std::string buffer; const auto page = reader.next(buffer);) writer.add(*page);
    writer.finish();
  }
  const Outcome refused = farheap({"heap", "import", foreign, "copy"});
  EXPECT_EQ(refused.status, 3);
  EXPECT_THAT(refused.output, HasSubstr("long double is 8 bytes there"));
  EXPECT_EQ(farheap({"heap", "import", foreign, "copy", "--ignore-abi"}).status, 0);
}

TEST_F(ExportFile, IsNewEvenIfAnotherExportLeftOne) {
  using std::filesystem::perms;
  const std::string other = pool().folder() / "other";
  std::ofstream(other) << "precious";
  std::filesystem::permissions(other, perms::all);
  std::filesystem::create_hard_link(other, partial);
  ASSERT_EQ(farheap({"heap", "export", "test", file}).status, 0);
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_TRUE(contents_of(other) == "precious");
}

TEST_F(ExportFile, NeverTakesAFinishedOneForALeftover) {
  ASSERT_EQ(farheap({"heap", "export", "test", file + ".partial"}).status, 0);
  EXPECT_NE(farheap({"heap", "export", "test", partial}).status, 0);
  ASSERT_EQ(farheap({"heap", "export", "test", file}).status, 0);
  EXPECT_TRUE(std::filesystem::exists(file + ".partial"));
}

TEST_F(ExportFile, IsLeftAloneWhileAnotherExportWritesIt) {
  std::ofstream(partial) << "under way";
  const FileDescriptor held(open(partial.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(held.get(), LOCK_EX), 0);
  EXPECT_EQ(farheap({"heap", "export", "test", file}).status, 3);
  EXPECT_EQ(contents_of(partial), "under way");
}

}  // namespace
}  // namespace farheap::testing

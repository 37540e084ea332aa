// Checksums, checks, mappings, pause points and per-thread objects.
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "base/check.hpp"
#include "base/crc32c.hpp"
#include "base/file_descriptor.hpp"
#include "base/mapping.hpp"
#include "base/pause_point.hpp"
#include "base/per_thread.hpp"
#include "base/short_crc32c.hpp"
#include "farheap/errors.hpp"

namespace farheap {
namespace {

int descriptor_table_size() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  int size = 0;
  status >> size;
  return size;
}

TEST(FileDescriptorTest, AfterRoomIsMadeMoreDescriptorsDoNotGrowTheTable) {
  make_room_for_descriptors();
  const int size = descriptor_table_size();
  std::vector<FileDescriptor> opened;
  while (opened.size() < 200) ASSERT_TRUE(opened.emplace_back(::dup(STDERR_FILENO)));
  EXPECT_EQ(descriptor_table_size(), size);
}

TEST(Crc32cTest, MatchesTheStandardCheckValueInOnePieceOrSeveral) {
  EXPECT_EQ(crc32c("123456789"), 0xE3069283);
  EXPECT_EQ(crc32c("6789", crc32c({}, crc32c("12345"))), 0xE3069283);
}

TEST(Crc32cTest, NumbersHaveTheChecksumOfTheirBytes) {
  const std::uint64_t first = 0x3837363534333231;
  const std::uint32_t second = 0x64636261;
  EXPECT_EQ(crc32c_of(first), crc32c("12345678"));
  EXPECT_EQ(crc32c_of(second, first, second), crc32c("abcd12345678abcd"));
}

TEST(Crc32cTest, EveryLengthMatchesItsBytesOneByOneAndIsCopiedExactly) {
  std::string text;
  for (std::uint32_t expected = 0x89ABCDEF; text.size() < 1000;) {
    std::string copy(text.size() + 2, '#');
    ASSERT_EQ(crc32c(text, 0x89ABCDEF), expected) << text.size();
    ASSERT_EQ(copy_with_crc32c(&copy[1], text, 0x89ABCDEF), expected) << text.size();
    ASSERT_EQ(copy, '#' + text + '#');
    text.push_back(static_cast<char>((text.size() * 151) + 7));
    expected = crc32c({&text.back(), 1}, expected);
  }
}

TEST(Crc32cTest, CorrectsAnyOneFlippedBitAndTakesNoTwoForOne) {
  const std::string sound = "twenty bytes of text";
  const std::size_t text_bits = sound.size() * 8;
  for (std::size_t first = 0; first < text_bits + 32; ++first) {
    for (std::size_t second = 0; second <= first; ++second) {
      std::string text = sound;
      std::uint32_t checksum = crc32c(sound);
      const auto flip = [&](std::size_t bit) {
        if (bit >= text_bits) checksum ^= 1U << (bit - text_bits);
        if (bit < text_bits) text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << (bit % 8)));
      };
      flip(first);
      if (second != first) flip(second);
      ASSERT_EQ(check_or_correct(text, checksum), second == first);
      ASSERT_TRUE(second != first || (text == sound && checksum == crc32c(sound)));
    }
  }
}

TEST(CheckDeathTest, NamesTheCondition) { EXPECT_DEATH(FARHEAP_CHECK(1 + 1 == 3), "1 \\+ 1 == 3"); }

TEST(MappingTest, IsAlignedAndReleasesOnlyWholePagesInTheRange) {
  const Mapping mapping((2 * kHugePageBytes) + 1);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(mapping.data()) % kHugePageBytes, 0);
  std::fill_n(mapping.data(), mapping.size(), 1);
  mapping.populate(5, kHugePageBytes);
  mapping.release(1, 2 * kHugePageBytes);
  EXPECT_EQ(mapping.data()[5], 1);
  EXPECT_EQ(mapping.data()[kHugePageBytes], 0);
  EXPECT_EQ(mapping.data()[2 * kHugePageBytes], 1);
}

TEST(MappingTest, AnImpossibleSizeThrows) { EXPECT_THROW(Mapping(std::size_t{1} << 60), Error); }

TEST(PausePointTest, AGateHoldsOnlyTheFirstThread) {
  PauseGate gate("test.point");
  std::atomic<bool> passed = false;
  std::thread first([&] {
    pause_point("test.point");
    passed = true;
  });
  gate.wait_until_reached();
  pause_point("test.point");
  EXPECT_FALSE(passed);
  gate.release();
  first.join();
  EXPECT_TRUE(passed);
}

TEST(PausePointTest, AnActionRunsOnlyAtItsPointAndWhileItLives) {
  int runs = 0;
  {
    const PauseAction action("test.point", [&] { ++runs; });
    pause_point("test.point");
    pause_point("test.other");
  }
  pause_point("test.point");
  EXPECT_EQ(runs, 1);
}

TEST(PerThreadTest, ALateDestructorGetsALiveObject) {
  static int alive = 0;
  // The second one is never deleted, so it must not come from the heap.
  struct Counted {
    static void* operator new(std::size_t) {
      static char storage = 0;
      return &storage;
    }
    static void operator delete(void*) {}
    Counted() { ++alive; }
    ~Counted() { --alive; }
  };
  struct Late {
    ~Late() {
      EXPECT_EQ(alive, 0);
      per_thread<Counted>();
      EXPECT_EQ(alive, 1);
    }
  };
  std::jthread([] {
    thread_local const Late late;
    per_thread<Counted>();
  }).join();
  alive = 0;
}

}  // namespace
}  // namespace farheap

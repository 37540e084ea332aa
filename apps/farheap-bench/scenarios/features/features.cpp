// `farheap-bench features`: every operation, beside its standard counterpart or the floor.
#include <absl/strings/str_split.h>
#include <algorithm>
#include <map>

#include "harness/rig.hpp"
#include "scenarios/features/sheet.hpp"

namespace farheap::bench {
namespace {

std::vector<std::string> items_of(const std::string& list) { return absl::StrSplit(list, ','); }

class Features : public Scenario {
  using Group = void (*)(Sheet&, const Subject&);

  void declare(Flags& flags) override {
    flags.add("--groups", groups_, "Which to time");
    flags.add("--sizes", sizes_, "Of objects");
    flags.add("--threads", threads_, "Each row is timed with one thread, and with this many");
    flags.add("--scale", scale_, "1 is 100,000 objects or 64 MiB; try 10");
    flags.add("--servers", rig_.servers, "Memory servers, with one core each");
  }

  Report run() override {
    if (scale_ <= 0 || threads_ == 0)
      throw InvalidArgument("--scale and --threads must be above 0");
    for (const std::string& name : items_of(groups_)) group_named(name);
    std::uint64_t most_bytes = 0;
    for (const std::string& size : items_of(sizes_)) {
      const Subject subject = subject_for(parse_bytes(size), threads_);
      most_bytes = std::max(most_bytes, subject.objects * (subject.object_bytes + 256));
    }
    rig_.cores = threads_ + 1;
    rig_.data_bytes = 4 * most_bytes + (32 * kMiB);
    return rig_.run({.measure = [&](Parent&) { return measure(rig_.data_bytes * 3 / 4); }});
  }

  Subject subject_for(std::size_t bytes, unsigned threads) const {
    if (bytes < 8) throw InvalidArgument("--sizes start at 8 bytes");
    const double objects = scale_ * static_cast<double>(std::min(64 * kMiB / bytes, 100'000UL));
    return {.object_bytes = bytes,
            .objects = std::max<std::size_t>(static_cast<std::size_t>(objects), threads),
            .threads = threads};
  }

  static Group group_named(const std::string& name) {
    const std::map<std::string, Group> groups{{"pointers", time_pointers},
                                              {"maps", time_maps},
                                              {"cache", time_cache},
                                              {"sequences", time_sequences},
                                              {"heap", time_heap_calls}};
    if (!groups.contains(name)) {
      throw InvalidArgument("a group is pointers, maps, cache, sequences or heap, not " + name);
    }
    return groups.at(name);
  }

  Report measure(std::uint64_t budget_bytes) const {
    Sheet sheet(budget_bytes, allowed_cpus(), scale_);
    for (const std::string& name : items_of(groups_)) {
      for (const std::string& size : items_of(sizes_)) {
        group_named(name)(sheet, subject_for(parse_bytes(size), 1));
        if (threads_ > 1) group_named(name)(sheet, subject_for(parse_bytes(size), threads_));
      }
    }
    return sheet.report();
  }

  // The standard containers need memory too, so there is a budget in place of a cap.
  Rig rig_{.cap_bytes = 0, .servers = 4, .delay = {}};
  std::string groups_ = "pointers,maps,cache,sequences,heap";
  std::string sizes_ = "8,256,4KiB,256KiB,16MiB";
  unsigned threads_ = 8;
  double scale_ = 1;
};

const Registered<Features> kFeatures("features", "Every operation, beside a standard one");

}  // namespace
}  // namespace farheap::bench

// Many visits of a few keys in progress at once, which must run in the order of their starts.
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "program_sim/mix/loop_mix.hpp"

namespace farheap::sim {
namespace {

class KeyOrderMix : public LoopMix {
 public:
  explicit KeyOrderMix(const MixSetting& setting) : LoopMix(setting) {
    add_step(80, [this] { visit_in_order(any_key(), new_tag(), false); });
    add_step(40, [this] { visit_in_order(any_key(), new_tag(), true); });
    add_step(40, [this] { attempt("keep", [this] { keep(); }); });
  }

 private:
  /// One of its visits stores a tag. The other updates change nothing.
  struct Chain {
    std::deque<Action> actions;
    std::vector<std::vector<Visit>> batches;
    /// By key, the number of the last visit that has run.
    std::map<Key, std::size_t> last_run;
    const Action* store = nullptr;
    Tag replaced = kAbsent;
    VisitOutcome outcome = VisitOutcome::kExpired;
    std::exception_ptr error;
  };

  /// It only runs the visits of others, and stalls now and then.
  void keep() {
    Visits pipeline(map());
    for (std::uint64_t polls = below(100); polls != 0; --polls) {
      pipeline.poll();
      if (one_in(16)) linger();
    }
  }

  void visit_in_order(Key key, Tag fresh, bool in_loop) {
    Chain chain;
    const std::array keys{key, key, any_key()};
    chain.batches.resize(1 + below(4));
    const std::size_t storing_batch = below(chain.batches.size());
    for (std::size_t i = 0; i < chain.batches.size(); ++i) {
      const auto add_some = [&] {
        for (std::uint64_t left = below(5); left != 0; --left)
          add_visit(chain, i, keys.at(below(keys.size())), key, kAbsent);
      };
      add_some();
      if (i == storing_batch) add_visit(chain, i, key, key, fresh);
      add_some();
    }
    if (one_in(2)) check_evict(key, [&] { map().ref(key).evict(); });
    call(fmt::format("visits of {} that store {}", key, fresh), replaces(key, fresh), [&] {
      in_loop ? run_in_loop(chain) : run_plainly(chain);
      if (chain.outcome == VisitOutcome::kFailed) std::rethrow_exception(chain.error);
      return chain.outcome == VisitOutcome::kExpired ? kNotMade : chain.replaced;
    });
  }

  void add_visit(Chain& chain, std::size_t batch, Key key, Key stored_key, Tag fresh) {
    const std::size_t number = chain.actions.size() + 1;
    const bool stores = fresh != kAbsent;
    const Action& action = chain.actions.emplace_back([=, this, &chain](std::span<char> value) {
      const InLibrary as_model(false);
      require(std::exchange(chain.last_run[key], number) < number,
              "a visit ran after a later one of its key");
      const Tag found = tag_in(std::string_view(value.data(), value.size()));
      require(key != stored_key || found != chain.replaced,
              "a visit saw the value that an earlier one had replaced");
      if (stores) {
        chain.replaced = found;
        replace(value, fresh);
      } else if (one_in(8)) {
        Machine::get().threads.sleep(std::chrono::microseconds(below(1'000)));
      }
    });
    if (stores) chain.store = &action;
    chain.batches[batch].push_back({key, &action, stores || one_in(3)});
  }

  static void note_end(Chain& chain, std::span<const Visit> done, const std::exception_ptr& error) {
    for (const Visit& visit : done) {
      if (visit.note != chain.store) continue;
      chain.outcome = visit.outcome;
      chain.error = error;
    }
  }

  /// A heap that is ending refuses the rest.
  void start_each(Chain& chain, FunctionRef<void(std::span<const Visit>)> start,
                  FunctionRef<void()> poll) {
    for (const std::vector<Visit>& batch : chain.batches) {
      try {
        start(batch);
      } catch (const Error&) {
        return;
      }
      if (!batch.empty() && one_in(2)) let_pass(batch.back().key);
      for (std::uint64_t polls = below(4); polls != 0; --polls) poll();
      if (one_in(4)) linger();
    }
  }

  void run_plainly(Chain& chain) {
    Visits pipeline(map());
    const auto start = [&](std::span<const Visit> batch) {
      pipeline.start(batch, [&](auto done, const auto& error) { note_end(chain, done, error); });
    };
    start_each(chain, start, [&] { pipeline.poll(); });
    pipeline.wait();
  }

  void run_in_loop(Chain& chain) {
    Loop loop;
    LoopVisits pipeline(loop, map());
    std::vector<Operation<LoopVisits::Result>> started;
    const auto start = [&](std::span<const Visit> batch) {
      started.push_back(pipeline.try_visit(batch, any_time()));
    };
    start_each(chain, start, [&] { loop.poll(); });
    for (auto& batch : started) {
      poll_until(loop, [&] { return batch.is_done(); }, Instant::max());
      const LoopVisits::Result done = batch.take();
      note_end(chain, done.visits, done.error);
    }
  }
};

const ListedMix<KeyOrderMix> kKeyOrder("key-order");

}  // namespace
}  // namespace farheap::sim

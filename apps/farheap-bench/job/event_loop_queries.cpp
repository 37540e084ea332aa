#include "job/event_loop_queries.hpp"

#include <chrono>
#include <exception>
#include <utility>

#include "farheap/loop.hpp"
#include "job/visiting_query.hpp"

// Older versions of Asio do not see that Clang has coroutines.
#define BOOST_ASIO_HAS_CO_AWAIT 1
#define BOOST_ASIO_HAS_STD_COROUTINE 1
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace farheap::bench {
namespace {

namespace asio = boost::asio;

// A query that misses it fails the run.
constexpr Duration kTimeForQuery = std::chrono::minutes(1);

class EventLoopQueries final : public QueryLine {
 public:
  EventLoopQueries(const HashMap<std::uint64_t, std::string>& table, const Traffic& traffic,
                   Done done)
      : pipeline_(loop_, table, {&traffic.checker()}), traffic_(traffic), done_(std::move(done)) {
    poll_farheap();
  }
  ~EventLoopQueries() override { wake_.release(); }

  void start(std::uint64_t seed, const QueryTimes& times) override {
    ++in_progress_;
    asio::co_spawn(io_, serve(seed, times), [](const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
    });
  }
  bool poll() override { return io_.run_one() != 0; }
  void run_until(Instant time) override {
    while (is_awake_ && Clock::now() < time) io_.run_one();
    if (time <= Clock::now()) return;
    is_due_ = false;
    arrival_.expires_at(time);
    arrival_.async_wait([this](auto /*error*/) { is_due_ = true; });
    while (!is_due_) io_.run_one();
  }
  void wait() override {
    while (in_progress_ != 0) io_.run_one();
  }
  std::size_t in_progress() const override { return in_progress_; }

 private:
  void poll_farheap() {
    is_awake_ = loop_.poll();
    if (is_awake_) return asio::post(io_, [this] { poll_farheap(); });
    wake_.async_wait(asio::posix::descriptor_base::wait_read,
                     [this](auto /*error*/) { poll_farheap(); });
  }

  asio::awaitable<void> serve(std::uint64_t seed, QueryTimes times) {
    VisitingQuery::Room room{};
    for (VisitingQuery query(traffic_, seed); !query.is_over();) {
      auto round = pipeline_.try_visit(query.draw_round(room), times.admitted + kTimeForQuery);
      co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(
          [&](auto resume) { round.when_done(std::move(resume)); }, asio::use_awaitable);
      const auto ended = round.take();
      query.end_round(ended.visits, ended.error);
    }
    done_(times);
    --in_progress_;
  }

  asio::io_context io_{1};
  Loop loop_;
  LoopPipeline<std::uint64_t, std::string, CheckingVisitor> pipeline_;
  asio::posix::stream_descriptor wake_{io_, loop_.descriptor()};
  /// It wakes the loop as a socket would. One that is awake reads the clock after each `epoll`
  /// instead, since in a virtual machine a timer can cost ten times as much as a query.
  asio::steady_timer arrival_{io_};
  bool is_due_ = false;
  bool is_awake_ = false;
  const Traffic& traffic_;
  Done done_;
  std::size_t in_progress_ = 0;
};

}  // namespace

std::unique_ptr<QueryLine> open_event_loop(const HashMap<std::uint64_t, std::string>& table,
                                           const Traffic& traffic, QueryLine::Done done) {
  return std::make_unique<EventLoopQueries>(table, traffic, std::move(done));
}

}  // namespace farheap::bench

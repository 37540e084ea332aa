# A type that is declared in a lambda gave `TypeMismatch` under the other compiler

**Found by** a model-run check of the docs against the tests.

**How it showed.** GCC names such a type `main::{lambda()#2}::operator()() const::Order`, and Clang `main::$_3::operator()() const::Order`.
A lambda that is added earlier in the file also changes the number.

**Cause.** Roots compared mangled names.

**Fix.** Names that differ are compared again, demangled and without the scope of each type that is in a lambda. What is stored is the same.

**Test.** `RootTypeTest.ATypeInALambdaIsKnownHoweverTheLambdaIsNamed`.

**Cost.** Two types of one name in different lambdas are told apart only by their layouts.

**Tried and failed.** Nothing.

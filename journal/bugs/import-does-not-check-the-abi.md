# An import did not check the ABI

**Found by** reading the manual, which admitted it.

**How it would show.** Between x86-64 and AArch64, `long double` has one size and two formats, and `char` differs in sign.

**Fix.** An export, now of version 2, lists the byte order and the basic types of its machine. An import names each difference and refuses, unless it is given `--ignore-abi`. Version 1 imports unchecked.

**What is left.** It compares the machines of the two commands, which need not be those of the programs. Only a record in the heap, checked at each open, would cover a fleet of two kinds.

**Test.** `ExportFile.FromAnotherKindOfMachineIsRefusedUnlessThatIsIgnored`.

# A `groups` claim made of objects refused everybody

**How it showed.** A review. A person whose verified address was allowed got "the provider did not confirm the sign-in".

**Cause.** The claim had to be a string or a list of strings, and its error voided all other claims, in the ID token and in UserInfo alike.

**Fix.** Members that are no strings are passed over. They grant nothing: no standard says which of an object's fields names the group, and a display name may be anybody's to choose.

**Test.** `TestGroupsOfAnotherShapeGrantNothingAndRefuseNobody`. **Cost.** None.
